package remote

import (
	"errors"
	"slices"
	"time"
)

// A gateway that cannot serve must say so, or its clients' watches would be silent while the group goes on. But if the group serves
// nobody, they miss nothing, and to send them all away would only cost a wave of handshakes. Silence fits both cases, so it
// proves nothing. Streams are kept only on one of these:
//
//   - So many members say that they cannot serve that the rest are no majority.
//   - Every other gateway that clients are told of says that it cannot serve either, or hears no replica: see witnesses.go.
//   - They are told of no other, and so many members say so or have closed ports.
//
// The last two may be a cut. But then the clients have nowhere better to go.

const (
	// longestBlackout bounds the harm of a cut that passes for one.
	longestBlackout = 30 * time.Second
	// Evidence lasts until a dial into the silence has been given up and made again, since others may find the group sooner.
	evidenceLasts = firstWord + 2*longestPause
	// movingTrips is the round trips that a move takes after its link is given up: to connect, and to look at the revocations.
	movingTrips = 3
)

var errClosedPort = errors.New("connection refused")

func (c *carrier) reviewBlackout(now time.Time) {
	switch c.evidence = min(c.evidence, evidenceLasts) - tick; {
	case c.steady() || c.outage >= longestBlackout:
		c.evidence = 0
	case c.outage > 0 && (c.lacksMajority(now) || c.world.othersAreOut()):
		c.evidence = evidenceLasts
	}
	if c.current != nil {
		c.path = c.current.quickest
	}
}

// lacksMajority counts each member once. It goes by their own addresses, since a tunnel's closed port says nothing of a replica.
// Even there a firewall may be answering, so a gateway that can ask others believes in no closed port.
func (c *carrier) lacksMajority(now time.Time) bool {
	closed, confessed := 0, map[int32]bool{}
	for _, address := range c.members {
		linked := slices.ContainsFunc(c.links, func(l *link) bool { return l.address == address && l.grade() != dead })
		if f := c.failures[address]; c.alone && f.err == errClosedPort && now.Sub(f.at).Abs() < 2*longestPause && !linked {
			closed++
		}
	}
	for _, l := range c.links {
		if l.grade() == troubled {
			confessed[l.standing.Seat] = true
		}
	}
	return len(c.members) > 0 && len(c.members)-closed-len(confessed) < c.majority
}
