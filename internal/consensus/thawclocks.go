package consensus

import (
	"math"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// peerClocks is a sighting that outlasts the peer's process: what its clocks showed while it was last heard as a voter.
type peerClocks struct {
	incarnation Incarnation
	clock       Time
	uptime      uint64
	// at is as in a sighting. A process that has been paused may send an old reading
	// with a fresh echo, so at comes from the echo of the reading before, and next from this one's.
	at, next time.Duration
	// beat is one of the last process whose clocks have been compared.
	beat, sum uint64
}

func (c *peerClocks) checksum() uint64 {
	return checksum.OfNumbers(uint64(c.incarnation), uint64(c.clock), c.uptime, uint64(c.at), uint64(c.next), c.beat)
}

func (c *peerClocks) known() bool { return c.at > 0 && c.sum == c.checksum() }

// precede reports whether a beat is that of a new process, whose clocks have yet to be compared.
func (c *peerClocks) precede(beat uint64) bool {
	return min(beat-c.beat, c.beat-beat) > math.MaxUint32 && c.known()
}

func (c *peerClocks) read(h *Heartbeat, echoed time.Duration) {
	s, at := h.Status, echoed
	if s == nil || !s.Voter || s.Uptime == c.uptime {
		return
	}
	if c.known() {
		at = c.next
	}
	*c = peerClocks{incarnation: s.Incarnation, clock: s.Clock, uptime: s.Uptime, at: at, next: echoed, beat: h.Beat}
	c.sum = c.checksum()
}

// until returns the ticks up to a later status. A wall clock can be set, so it alone counts only if the machine may have booted.
func (c *peerClocks) until(s *Status) uint64 {
	passed := uint64((max(s.Clock, c.clock) - c.clock) / (Second / Time(oneSecond)))
	if s.Incarnation == c.incarnation {
		return min(passed, max(s.Uptime, c.uptime)-c.uptime)
	}
	return passed
}

// onRestart carries a sighting over to the peer's new process, and reports whether the heartbeat says enough for that.
// A peer without a vote cannot help to hide a write.
func (t *thaw) onRestart(from Seat, h *Heartbeat) bool {
	s, c := &t.seats[from], &t.clocks[from]
	if h.Status == nil || h.Status.Condition == Starting {
		return false
	}
	if h.Status.Voter {
		*s = sighting{beat: h.Beat, at: c.at, bridged: c.until(h.Status)}
		s.sum = s.checksum()
	}
	c.beat = h.Beat
	c.sum = c.checksum()
	return true
}
