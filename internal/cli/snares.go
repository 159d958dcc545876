package cli

import (
	"os"
	"sync"
	"syscall"
	"time"
)

// snares are tripwires that the guard alone holds, so Linux kills a command's steps if the guard dies.
// Each is kept under what it kills, numbered as for kill(2).
type snares map[int]tripwire

// lookEvery is the least pause between two looks for new steps. Where a look is slow, they take
// one part in lookShare of a processor.
const (
	lookEvery = 250 * time.Millisecond
	lookShare = 50
)

// setSnares keeps one set for each descendant until its result is called, which spares them all.
func setSnares() (release func()) {
	set, done := snares{}, make(chan struct{})
	set.add(-os.Getpid())
	var looking sync.WaitGroup
	looking.Go(func() {
		for pause := lookEvery; ; {
			select {
			case <-done:
				return
			case <-time.After(pause):
			}
			began := time.Now()
			set.follow(parents())
			pause = max(lookEvery, min(lookShare*time.Since(began), killAfter))
		}
	})
	return func() {
		close(done)
		looking.Wait()
		for _, wire := range set {
			wire.release()
		}
	}
}

// follow snares each group that a descendant leads, which covers its later members too. In any
// other group it snares single steps, since the rest may be the caller's.
func (s snares) follow(parentOf map[int]int) {
	for target, wire := range s {
		if syscall.Kill(target, 0) == syscall.ESRCH {
			wire.release()
			delete(s, target)
		}
	}
	for pid := range parentOf {
		group, _ := syscall.Getpgid(pid)
		if _, snared := s[-group]; snared || parentOf[group] != 0 {
			s.add(-group)
		} else {
			s.add(pid)
		}
	}
}

func (s snares) add(target int) {
	if _, snared := s[target]; snared {
		return
	}
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	if wire, err := newTripwire(); err == nil { // Else the next look tries again.
		wire.keepFromChildren()
		wire.arm(target)
		s[target] = wire
	}
}
