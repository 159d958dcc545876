package access

import (
	"errors"
	"io"
	"net"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A connection to the client port arrives as a stranger, and is seated once it is known whose it is. When the seats
// are taken the newcomer is refused: a client that was evicted for it would come back, and evict the next.
// Only a client that holds far more than the newcomer has to make way.

// ErrFull is the refusal of a newcomer.
var ErrFull = errors.New("it is full of clients, but another endpoint may have room")

// seated is how much of a pool newcomers may fill. The rest is for guests and operators, for
// strangers' handshakes, and for the calls that the latest to be seated have yet to open.
func (l *Limits) seated(p pool) int64 {
	if p == connections {
		return l.Connections - l.Connections/32
	}
	return l.Standing - l.Standing/16
}

// Operators may pass that, and the guests, by 1/operatorsShare of a pool. Strangers are spared while they hold 1/strangersShare.
const operatorsShare, strangersShare = 128, 64

// modest is what any principal may hold more than another.
var modest = [pools]int64{connections: 8, standing: heavyBytes}

// giants spare each newcomer a search for somebody who would make way.
//
// Invariant: they hold most of each pool, among principals and among callers. One that has shrunk may hide the next.
// Restored: by the next review, which counts every caller again.
type giants struct {
	principals [passing]*principal
	caller     *Caller
}

// note needs the controller's mutex.
func (g *giants) note(c *Caller) {
	own := c.principal.Load()
	if own.name == strangers {
		return
	}
	for p, giant := range g.principals {
		if giant == nil || own.held[p] > giant.held[p] {
			g.principals[p] = own
		}
	}
	if g.caller == nil || c.account.held[standing] > g.caller.account.held[standing] {
		g.caller = c
	}
}

// Arrive is Enter for a connection that is a stranger, even in plain text, until [Caller.Seat].
func (ctl *Controller) Arrive(conn io.Closer, from net.Addr, cost int) *Caller {
	return ctl.enter(conn, from, cost, strangers)
}

// Seat admits a caller that has arrived, and has been identified if it must be. Or it returns [ErrFull], and the caller is
// a stranger again until it is closed. In plain text, only a caller on this machine counts as an operator.
func (c *Caller) Seat(from net.Addr, onThisMachine bool) error {
	_, err := c.seat(from, onThisMachine, false)
	return err
}

// SeatOrHost is Seat, but may take the caller as a guest, whom the port must send away after a [Visit] unless it [Caller.MayStay].
func (c *Caller) SeatOrHost(from net.Addr, onThisMachine bool) (isGuest bool, _ error) {
	return c.seat(from, onThisMachine, true)
}

func (c *Caller) seat(from net.Addr, onThisMachine, hosts bool) (isGuest bool, _ error) {
	ctl := c.controller
	ctl.mutex.Lock()
	c.joinHost(from)
	own := c.principal.Load()
	operator := (c.Operator() || !c.stranger && onThisMachine) && own.held[connections] <= modest[connections]
	var short []pool
	for p := range passing {
		room := ctl.config.Limits.seated(p)
		if operator {
			room += ctl.config.Limits.of(p)/guestsShare + ctl.config.Limits.of(p)/operatorsShare
		}
		if ctl.taken(p) <= room {
			continue
		} else if !ctl.anyMakesWay(p, own.held[p]) {
			defer ctl.mutex.Unlock()
			if hosts && ctl.hasRoomForGuest() && ctl.guests.sign(c) {
				c.hosted.Store(time.Now().UnixNano())
				return true, nil
			}
			c.join(strangers)
			return false, ErrFull
		}
		short = append(short, p)
	}
	ctl.mutex.Unlock()
	for _, p := range short {
		ctl.relieve(p, ctl.config.Limits.seated(p)+ctl.strangersHold(p), func(other *Caller) bool {
			its := other.principal.Load()
			return its.name != strangers && (its.held[p] > own.held[p]+modest[p] || p == standing && ctl.outsized(other))
		})
	}
	return false, nil
}

// SeatAnyway is for the process's own probes, which are few and brief, and must not take a full port for a damaged one.
func (c *Caller) SeatAnyway(from net.Addr) {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	c.joinHost(from)
}

func (c *Caller) joinHost(from net.Addr) {
	if c.badge.Load() == nil && !c.stranger {
		c.join(hostOf(from))
	}
}

// Operator reports whether the caller's certificate has all rights, or is a replica's or a gateway's.
func (c *Caller) Operator() bool {
	b := c.badge.Load()
	return b != nil && b.life.Err() == nil && (b.All || len(b.For) > 0 || strings.HasSuffix(b.Name, rights.PeerSuffix))
}

// Full reports whether any newcomer but an operator would be refused.
func (ctl *Controller) Full() bool {
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	for p := range passing {
		// A newcomer takes about as much as the others do.
		each := ctl.taken(p) / max(ctl.taken(connections), 1)
		if ctl.taken(p)+each > ctl.config.Limits.seated(p) && !ctl.anyMakesWay(p, each) {
			return true
		}
	}
	return false
}

func (ctl *Controller) strangersHold(p pool) int64 {
	ctl.mutex.Lock()
	defer ctl.mutex.Unlock()
	return ctl.totals[p] - ctl.taken(p)
}

// taken is what all but the strangers hold. It needs the mutex, as do the two below.
func (ctl *Controller) taken(p pool) int64 {
	if waiting := ctl.principals[strangers]; waiting != nil {
		return ctl.totals[p] - waiting.held[p]
	}
	return ctl.totals[p]
}

func (ctl *Controller) anyMakesWay(p pool, newcomerHolds int64) bool {
	g := &ctl.giants
	return g.caller != nil && (g.principals[p].held[p] > newcomerHolds+modest[p] || p == standing && ctl.outsized(g.caller))
}

// outsized reports whether a connection holds far more than the mean, so that it makes way even for its own principal.
func (ctl *Controller) outsized(c *Caller) bool {
	return c.account.held[standing] > ctl.taken(standing)/max(ctl.taken(connections), 1)+heavyBytes
}

func hostOf(from net.Addr) string {
	host, _, _ := net.SplitHostPort(from.String())
	return host
}
