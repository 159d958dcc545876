package port

import (
	"cmp"
	"regexp"
	"syscall"
	"time"
)

// Rot in one connection's state can leave its calls neither answered nor refused, while
// the replica serves all others. The state is gRPC's and the runtime's, and cannot be
// checked. So two witnesses that share none of it look, once a second, at what the client
// sees: the kernel, for bytes that nobody reads, and the meter, for answers that do not leave.
//
// Invariant: a connection that owes its client something makes progress.
// Restored: after hungLooks without any it is shut down, and the client reconnects.
// Nothing is owed while it is the client that does not read, or has more to send.
const (
	lookInterval = time.Second
	// hungLooks outlasts the backend's longest wait. Looks are counted, not timed, so
	// that a pause of the process is held against nobody.
	hungLooks = 8
	// mostHung bounds the connections that one witness ends at one look. Rot hits a few; if
	// all seem hung the replica is swamped, and a wave of handshakes would not help.
	mostHung = 16
	// A client that gives a call up sooner than fairWait has shown nothing.
	fairWait = 100 * time.Millisecond
)

// endHungConnections has a goroutine for each witness, so neither can stop the other.
func (p *Port) endHungConnections(witness func() (ended int)) {
	for {
		select {
		case <-p.life.Done():
			return
		case <-time.After(cmp.Or(p.config.lookInterval, lookInterval)):
		}
		if ended := witness(); ended > 0 && p.config.Hung != nil {
			p.config.Hung(ended)
		}
	}
}

// lookAtMeters is the witness of answers that do not leave.
func (p *Port) lookAtMeters() (ended int) {
	for key := range p.meters.Range {
		m := key.(*meter)
		if m.hung() && ended < mostHung {
			// Closing waits for the connection's goroutines, which may be what is stuck.
			_ = m.raw.Control(func(descriptor uintptr) { shutDown(int(descriptor)) })
			go m.caller.Close()
			m.forget()
			ended++
		}
	}
	return ended
}

// symptoms are what a meter has seen of a connection that may have rotted.
type symptoms struct {
	silence silence
	// starved counts the looks at which the client had no window to send in.
	starved uint8
	// fault is whether gRPC has thrown out a call since the last look. It does that to
	// every call once a limit or its table of headers has rotted, and to no sound client.
	fault  bool
	faults uint8
}

// A look that finds a fault adds faultWeight, and every look takes one off. So three
// faults within twenty looks are too many.
const faultWeight, mostFaults = 20, 40

// silence is what a meter knows of calls that their client gave up on. An answer clears it.
type silence struct {
	// fresh is whether there was one since the last look.
	fresh bool
	// looks have passed since the first, and so many of them found a fresh one.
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
	if s.fault = false; s.faults > mostFaults {
		return hungLooks
	}
	return max(s.starved, s.silence.look())
}

// look wants more than a burst of calls that were given up, and one of them recent.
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

// garbled reports whether a method's name looks like one that has rotted in gRPC's table
// of headers: it is no name at all, or one byte from a known one. Any other unknown name
// is just a client trying what this server lacks.
func (p *Port) garbled(method string) bool {
	if p.methods[method] {
		return false
	}
	for known := range p.methods {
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
