package lab

import (
	"fmt"
	"syscall"
	"time"
)

// Kill sends SIGKILL to a replica's processes, and returns when they are gone.
func (g *Group) Kill(seat int) (restart func()) {
	s := g.seats[seat]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.note("kill")
	for s.group != 0 && syscall.Kill(-s.group, syscall.SIGKILL) == nil && len(members(s.group)) > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	s.kills, s.group = s.kills+1, 0
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.kills--; s.kills == 0 {
			_ = g.launch(s) // logged, and tried again by keep
		}
	}
}

// KillWorker leaves the restart to the replica's own supervisor.
func (g *Group) KillWorker(seat int) (nothing func()) {
	if _, worker := g.seats[seat].Processes(); worker != 0 {
		g.seats[seat].note("kill the worker")
		_ = syscall.Kill(worker, syscall.SIGKILL) // it may have ended
	}
	return func() {}
}

// Pause freezes a replica's processes.
func (g *Group) Pause(seat int) (resume func()) {
	g.seats[seat].signal(syscall.SIGSTOP)
	return func() { g.seats[seat].signal(syscall.SIGCONT) }
}

// FillDisk makes a running replica's writes fail, by limiting the size of its
// files to nothing. That is harsher than a real full disk, where blocks that
// exist can still be overwritten, and it lasts only until the next Kill.
func (g *Group) FillDisk(seat int) (empty func()) {
	limit := func(full bool) {
		g.seats[seat].note(fmt.Sprint("disk full: ", full))
		// Twice, for a worker that was being started with the old limit.
		for range 2 {
			g.seats[seat].each(func(p process) { limitFiles(p.pid, full) })
		}
	}
	limit(true)
	return func() { limit(false) }
}

// Cut stops what a replica sends to some peers, what it receives from them, or
// both. Clients still reach it.
func (g *Group) Cut(seat int, peers []int, out, in bool) (mend func()) {
	if !g.options.Relays {
		panic("lab: Cut needs Options.Relays")
	}
	var mends []func()
	for _, peer := range peers {
		if out {
			mends = append(mends, g.valves[seat][peer].cut())
		}
		if in {
			mends = append(mends, g.valves[peer][seat].cut())
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}
