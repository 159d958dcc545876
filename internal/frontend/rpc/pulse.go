package rpc

import "time"

// A call may ask for a step once a second, as for a sign of life. A timer for each would wake the loop, and
// send a packet, for each. So a connection's calls have one phase, and the loop serves a phase at a time.
//
// Invariant: each call that has asked is in its phase's set, and the timer runs.
// Restored: a look puts it there, and starts the timer.
const (
	phases        = 20
	phaseInterval = time.Second / phases
)

type pulses struct {
	calls [phases]map[*Call]struct{}
	// served counts the intervals that have had their turn, and dealt the connections that have been given a phase.
	served int64
	dealt  uint
	timer  *time.Timer
}

// StartPulse has the handler take a step once a second, in which Pulsed is true. The first comes within a second.
func (c *Call) StartPulse() {
	l := c.conn.loop
	if c.pulsing = true; c.conn.phase == 0 {
		l.pulses.dealt++
		c.conn.phase = l.pulses.dealt%phases + 1
	}
	set := &l.pulses.calls[c.conn.phase%phases]
	if *set == nil {
		*set = map[*Call]struct{}{}
	}
	if (*set)[c] = struct{}{}; l.pulses.timer == nil {
		l.pulses.served = intervalNow()
		l.pulses.timer = time.AfterFunc(phaseInterval, func() { l.post(l.pulse) })
	}
}

// Pulsed reports whether a pulse has come since it was last asked.
func (c *Call) Pulsed() (pulsed bool) {
	pulsed, c.pulsed = c.pulsed, false
	return pulsed
}

func intervalNow() int64 { return int64(time.Since(origin) / phaseInterval) }

// pulse serves the phases that have come up since the last call.
func (l *loop) pulse() {
	p, now := &l.pulses, intervalNow()
	for p.served = min(max(p.served, now-phases), now); p.served < now; {
		p.served++
		set := p.calls[uint64(p.served)%phases]
		for call := range set {
			if call.pulsed = true; call.finished {
				delete(set, call)
			}
			call.Wake()
		}
	}
	if p.timer == nil {
		return
	}
	for _, set := range p.calls {
		if len(set) > 0 {
			p.timer.Reset(phaseInterval)
			return
		}
	}
	p.timer.Stop()
	p.timer = nil
}
