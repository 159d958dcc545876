package cluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// Kill sends SIGKILL to a replica's processes, and returns when they are gone.
func (g *Group) Kill(seat int) (restart func()) { return g.kill(g.seats[seat]) }

func (g *Group) kill(s *seat) (restart func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.note("kill")
	for s.group != 0 && syscall.Kill(-s.group, syscall.SIGKILL) == nil && len(members(s.group)) > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	s.group = 0
	return g.holdDown(s)
}

// holdDown keeps a seat from being started again. The caller holds its mutex.
func (g *Group) holdDown(s *seat) (restart func()) {
	s.kills++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.kills--; s.kills == 0 {
			_ = g.launch(s) // logged, and tried again by keep
		}
	}
}

// Reboot is Kill, and also deletes the run directory, as a boot of the machine does.
// On a capped disk it drops the page cache too. Unlike a real power cut, it keeps the
// writes that were not synced.
func (g *Group) Reboot(seat int) (restart func()) {
	restart = g.Kill(seat)
	s := g.seats[seat]
	s.note("reboot")
	// An injection that overlaps may be writing there.
	if err := os.RemoveAll(s.RunDir); err != nil && !errors.Is(err, syscall.ENOTEMPTY) {
		panic(fmt.Sprint("lab: ", err)) // to go on would test a kill under the name of a reboot
	}
	if s.disk != nil {
		if err := s.disk.dropCache(); err != nil {
			s.note(err.Error()) // an injection that overlaps may have deleted a file
		}
	}
	return restart
}

// ShutDown is Reboot after `keelhaul last-words`, as on a machine that is warned.
func (g *Group) ShutDown(seat int) (restart func()) {
	s := g.seats[seat]
	s.mutex.Lock()
	defer g.holdDown(s)()
	s.mutex.Unlock()
	output, err := exec.Command(g.options.Binary, "last-words", "--config", s.path, "--run-dir", s.RunDir).CombinedOutput()
	s.note(fmt.Sprintf("last words: %q (%v)", output, err))
	return g.Reboot(seat)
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
func (g *Group) Cut(seat int, peers []int, out, in bool) (reconnect func()) {
	if !g.options.Relays {
		panic("lab: Cut needs Options.Relays")
	}
	var reconnects []func()
	for _, peer := range peers {
		if out {
			reconnects = append(reconnects, g.valves[seat][peer].cut())
		}
		if in {
			reconnects = append(reconnects, g.valves[peer][seat].cut())
		}
	}
	return func() {
		for _, reconnect := range reconnects {
			reconnect()
		}
	}
}

// Throttle limits the bulk data that a replica sends on each connection to a peer.
func (g *Group) Throttle(seat int, bytesPerSecond int64) (lift func()) {
	if !g.options.Relays {
		panic("lab: Throttle needs Options.Relays")
	}
	limit := func(rate int64) {
		for peer := range g.seats {
			g.valves[seat][peer].rate.Store(rate)
		}
	}
	limit(bytesPerSecond)
	return func() { limit(0) }
}
