package remote

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
)

// world is all that a carrier acts on. No method may block.
type world interface {
	// connect returns a wire whose events name the link.
	connect(*link) wire
	Settle(_ batcher.Ticket, i int, _ backend.Reply, _ error)
	Prolong(_ batcher.Ticket, i int, now time.Time) (due time.Time)
	// ask has a client asked for an echo.
	ask(backend.Line) <-chan answer
	tell(changes [][]byte, sealed *pb.SealedIndex)
	// report answers a census.
	report(to pb.GatewaysClient)
	// othersAreOut is [witnesses.areOut].
	othersAreOut() bool
}

// A carrier takes a gateway's requests to its group. It is given its events and the time.
type carrier struct {
	world world
	marks *marks
	log   *slog.Logger

	// current is nil, or the one of the links that is in use.
	links   []*link
	current *link
	chooser

	// unsent has the calls that are on no link, in order. tickets and ids are the last that were given.
	unsent       []*call
	tickets, ids uint64
	// seals go with the next message.
	seals [][]byte
	seen  seen
	// outage is how long requests have been held back.
	outage time.Duration
	// silence is how long no replica has sent a byte, or ended a link that was used.
	silence time.Duration
	// calm is how long the current link has been good.
	calm time.Duration
	// evidence is for how much longer a blackout is believed in, and path the round trip of the last link in use.
	evidence, path time.Duration
	// alone is set if clients are told of no other gateway.
	alone bool
	// crossing is set if, at the last tick, a call was still crossing that had been prolonged for that.
	crossing bool
}

func newCarrier(w world, m *marks, config Config) *carrier {
	return &carrier{world: w, marks: m, log: config.Log, alone: len(config.Gateways) < 2, chooser: chooser{endpoints: config.Endpoints, failures: map[string]failure{}}}
}

func (c *carrier) handle(e event, now time.Time) {
	l := e.link
	if l.ended {
		return
	} else if e.err != nil {
		if l.chosen {
			c.silence = 0
		}
		c.drop(l, e.err, now)
		return
	}
	l.hear(e.message, now)
	if err := c.vet(l); err != nil {
		c.drop(l, err, now)
		return
	}
	changes, err := c.takeSlices(l, e.message.Slices, now)
	if err != nil {
		c.drop(l, err, now)
		return
	}
	c.seen.noteSeal(e.message.Sealed.GetSeal(), time.Time{}, now)
	// A link that has been left gets no marks, so its changes may lack keys that are watched.
	if l == c.current {
		c.world.tell(append(changes, e.message.Changes...), e.message.Sealed)
	}
	if e.message.Census {
		c.world.report(l.wire.judge())
	}
	for _, outcome := range e.message.Outcomes {
		if outcome.Seal != nil {
			l.seal = outcome.Seal
			c.seen.noteSeal(l.seal, l.calls[outcome.Id].sentAt(), now)
		}
		c.conclude(l, outcome, now)
	}
}

var (
	errSilent   = errors.New("it does not answer")
	errStarting = errors.New("starting: it has not yet reached a replica")
)

func (c *carrier) tick(now time.Time) error {
	c.silence = min(max(c.silence, 0), time.Hour) + tick
	for _, l := range c.links {
		if l.tick() {
			c.silence = 0
		}
		if !l.ended && l.hopeless() {
			c.drop(l, errSilent, now)
		}
	}
	c.choose(now)
	c.reviewCrossings(now)
	c.reviewCalls(now)
	c.links = slices.DeleteFunc(c.links, func(l *link) bool {
		if l.chosen && l != c.current && len(l.calls) == 0 {
			l.end()
		}
		return l.ended && len(l.calls) == 0
	})
	// Links that fail as soon as they are used must not pass for service.
	if c.usable() && (c.outage == 0 || c.current.standing.Attached) {
		c.outage = 0
	} else {
		c.outage = max(c.outage, 0) + tick
	}
	if c.calm = min(c.calm, time.Minute) + tick; c.current.grade() != good {
		c.calm = 0
	}
	c.reviewBlackout(now)
	if c.group != "" && pb.SiteCheck(c.group, c.succession) != c.groupCheck {
		return corrupt.MemoryError("the group's name has changed")
	}
	return c.marks.review(now)
}

func (c *carrier) usable() bool { return c.current.grade() >= weary }

func (c *carrier) steady() bool { return c.current != nil && c.calm > 2*c.current.patience() }

// present keeps the latest few seals for the next message.
func (c *carrier) present(seal []byte) {
	const kept = 2
	c.seals = append(c.seals[max(len(c.seals)-kept+1, 0):], seal)
}

func (c *carrier) view() *View {
	view := &View{Group: c.groupID(), Leader: -1, Moves: c.moves, Trouble: c.trouble(), Outage: c.outage, groupTime: c.groupTime, timeAt: c.timeAt}
	view.blackout, view.grace = c.evidence > 0, movingTrips*min(c.path, longestRoundTrip)
	view.crossing, view.silence = c.crossing, c.silence
	if l := c.current; l != nil {
		view.Replica, view.Seat, view.RoundTrip, view.judge = l.address, int(l.standing.Seat), l.roundTrip, l.wire.judge()
		view.steady = c.steady()
		if view.Trouble == nil {
			view.Leader = int(l.standing.Leader)
		}
	}
	return view
}

func (c *carrier) trouble() error {
	switch c.current.grade() {
	case dead:
		return c.unreachable()
	case troubled:
		return fmt.Errorf("no replica within reach can serve; %s says: %s", c.current.address, c.current.standing.Trouble)
	}
	if c.outage != 0 {
		return fmt.Errorf("%s has yet to take this gateway on", c.current.address)
	}
	return nil
}
