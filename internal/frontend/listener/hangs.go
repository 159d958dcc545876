package listener

import (
	"cmp"
	"regexp"
	"syscall"
	"time"
)

// Corruption of one connection's state can leave its calls neither answered nor refused, while the
// replica serves all other connections. That state belongs to gRPC and the runtime, and cannot be
// checked. So two detectors ("witnesses") that share none of it look, once a second, at what the
// client sees. One asks the kernel for received bytes that nobody reads, and the other asks the
// meter for answers that are not sent.
//
// Invariant: a connection that owes its client something makes progress.
// Restored: after hungLooks looks without progress the connection is shut down, and the client
// reconnects. Nothing is owed while the client is not reading, or has more to send.
const (
	lookInterval = time.Second
	// hungLooks outlasts the backend's longest wait. Looks are counted, not timed, so that a pause
	// of the process does not make connections seem hung.
	hungLooks = 8
	// maxHung bounds the connections that one witness closes at one look. Corruption affects only a
	// few. If all seem hung the replica is overloaded, and a wave of new handshakes would not help.
	maxHung = 16
	// A call that its client cancels sooner than fairWait is no evidence of a hang.
	fairWait = 100 * time.Millisecond
)

// endHungConnections has a goroutine for each witness, so neither can stop the other.
func (l *Listener) endHungConnections(witness func() (ended int)) {
	for {
		select {
		case <-l.life.Done():
			return
		case <-time.After(cmp.Or(l.config.lookInterval, lookInterval)):
		}
		if l.config.skipLooks != nil && l.config.skipLooks.Load() {
			continue
		}
		if ended := witness(); ended > 0 && l.config.Hung != nil {
			l.config.Hung(ended)
		}
	}
}

// lookAtMeters is the witness of answers that do not leave.
func (l *Listener) lookAtMeters() (ended int) {
	for key := range l.meters.Range {
		m := key.(*meter)
		if m.hung() && ended < maxHung {
			// Closing waits for the connection's goroutines, which may be what is stuck.
			_ = m.raw.Control(func(descriptor uintptr) { shutDown(int(descriptor)) })
			go m.caller.Close()
			m.forget()
			ended++
		}
	}
	return ended
}

// symptoms are what a meter has seen of a connection that may have been corrupted.
type symptoms struct {
	silence silence
	// starved counts the looks at which the client had no window to send in.
	starved uint8
	// fault is set if gRPC has rejected a call since the last look. gRPC rejects every call once a
	// limit or its table of headers is corrupt, and otherwise never rejects a correct client's
	// call.
	fault  bool
	faults uint8
}

// A look that finds a fault adds faultWeight, and every look takes one off. So three
// faults within twenty looks are too many.
const faultWeight, maxFaults = 20, 40

// silence is what a meter knows of calls that their client gave up on. An answer clears it.
type silence struct {
	// fresh is set if a call was abandoned since the last look.
	fresh bool
	// looks counts the looks since the first abandoned call, and found counts the looks that saw
	// fresh set.
	looks, found uint8
}

// hung takes one look.
func (m *meter) hung() bool {
	if !m.mutex.TryLock() {
		m.locked++
		return m.locked >= hungLooks
	}
	defer m.mutex.Unlock()
	m.locked = 0
	var longest uint8
	for stream, t := range m.tabs {
		owed := len(t.unsent) > 0 || t.complete && !t.lasting
		if t.waited++; !owed || m.out.window <= 0 || m.out.streamWindow+t.window <= 0 {
			t.waited = 0
		}
		m.tabs[stream], longest = t, max(longest, t.waited)
	}
	if longest = max(longest, m.symptoms.look(m.in.window <= 0)); longest > 1 && m.heldUp() {
		m.symptoms = symptoms{}
		for stream, t := range m.tabs {
			t.waited = 0
			m.tabs[stream] = t
		}
		return false
	}
	return longest >= hungLooks
}

// look returns for how many looks the connection has seemed hung.
func (s *symptoms) look(starved bool) (longest uint8) {
	if s.starved++; !starved {
		s.starved = 0
	}
	if s.faults = max(s.faults, 1) - 1; s.fault {
		s.faults += faultWeight
	}
	if s.fault = false; s.faults > maxFaults {
		return hungLooks
	}
	return max(s.starved, s.silence.look())
}

// look returns for how many looks the connection has seemed hung. One burst of abandoned calls does
// not count, and one of the calls must be recent.
func (s *silence) look() (longest uint8) {
	if s.fresh {
		s.found = min(s.found, hungLooks) + 1
	}
	if s.found > 0 {
		s.looks = min(s.looks, hungLooks) + 1
	}
	if s.fresh && s.found >= 3 {
		longest = s.looks
	}
	s.fresh = false
	return longest
}

// garbled reports whether a method's name looks like one that has been corrupted in gRPC's table
// of headers: it is no name at all, or one byte from a known one. Any other unknown name
// is just a client trying what this server lacks.
func (l *Listener) garbled(method string) bool {
	if l.methods[method] {
		return false
	}
	for known := range l.methods {
		if len(known) == len(method) && differences(known, method) == 1 {
			return true
		}
	}
	return !methodName.MatchString(method)
}

var methodName = regexp.MustCompile(`^/[\w.]+/\w+$`)

func differences(a, b string) (count int) {
	for i := range len(a) {
		if a[i] != b[i] {
			count++
		}
	}
	return count
}

// heldUp reports whether the client has yet to take what was written.
func (m *meter) heldUp() (held bool) {
	_ = m.raw.Control(func(descriptor uintptr) { held = backedUp(int(descriptor)) })
	return held || m.out.window <= 0
}

func shutDown(descriptor int) { _ = syscall.Shutdown(descriptor, syscall.SHUT_RDWR) } // it may have ended already
