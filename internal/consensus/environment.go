package consensus

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/timeline"
	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// environment is what every part may use: the configuration, the time, and the list of effects.
type environment struct {
	Config
	clock clock
	// beat counts ticks from a random start, and wraps. It starts again unless beatCheck is its
	// complement, since a beat that leapt would make the peers think that they had stood still.
	beat, beatCheck uint64
	out             []Effect
}

// clock is the group's wall-clock time, as far as this replica can tell.
//
// Invariant: replicas that hear a majority agree on the horizon, to within their skew.
// Restored: each tick takes the median afresh.
type clock struct {
	// median is that of this replica's own clock and those of the peers that are present.
	own, median Time
	// readings is how many clocks went into the median.
	readings int
	// low and high are by how much a minority of wrong clocks could have moved the median down, or up.
	// Neither can happen while all seats are heard.
	low, high Time
}

// disputed reports whether the median is too uncertain to number an era by. A median that is low
// has passed the last era once the group has waited that long. One that is high would put the era
// above those that right clocks will give.
func (c *clock) disputed(waited ticks) bool {
	const tick, tolerableLead = Second / Time(oneSecond), 60 * Second
	return c.low > Time(waited)*tick*4/5 || c.high > tolerableLead
}

// tick advances the beat, and takes the median of this replica's clock and its peers'.
func (env *environment) tick(own Time, peers []Time) {
	readings := append(peers, own)
	slices.Sort(readings)
	// A reading from before this program was written is known to be wrong.
	wrong, _ := slices.BinarySearch(readings, Built)
	plausible := readings[min(wrong, len(readings)-1):]
	median := plausible[(len(plausible)-1)/2]
	// Of any majority's readings one is right, so the highest of the lowest majority is not slow.
	notSlow := readings[min(env.majority(), len(readings))-1]
	// The same holds from above, where fewer will do if some clocks are already known to be wrong.
	notFast := plausible[len(plausible)-min(max(env.majority()-wrong, 1), len(plausible))]
	if len(readings) < env.majority() {
		median = max(median, env.clock.median) // too few clocks to bring the horizon nearer
	}
	if env.beatCheck != ^env.beat {
		env.beat = env.Random()
	}
	env.beat++
	env.beatCheck = ^env.beat
	env.clock = clock{own, median, len(readings), notSlow - min(notSlow, median), median - min(median, notFast)}
}

func (c *clock) now() Time { return min(max(c.median, Built), Built+50*Year) }

// unled returns the median as a time of day, without a reserve's lead.
func (c *clock) unled(lead Time) Time { return c.median - min(lead, c.median) }

// horizon is what a counter could reach a century from now, at one era a second and a million
// of everything else. The horizon moves faster than the counters, so a sane group never reaches
// it. A value beyond the horizon is ignored even if it is signed, so no counter can overflow.
func (c *clock) horizon() Time { return c.now() + 100*Year }

func (c *clock) saneBallot(b Ballot) bool {
	return b.Era <= c.horizon().Seconds() && b.Round <= uint64(c.horizon())
}

func (c *clock) sanePoint(p Point) bool {
	return c.saneBallot(p.Ballot) && p.Position <= uint64(c.horizon())
}

func (env *environment) validCertificate(c *Certificate) bool {
	return env.clock.saneBallot(c.Ballot) && env.Signer.Certifies(c)
}

func (env *environment) validEntry(e *Entry) bool {
	return env.clock.sanePoint(e.Point()) && e.Sound(env.Signer)
}

func (env *environment) validSeal(s *Seal) bool {
	wellFormed := s.Position > 0 && timeline.Era(s.Epoch) <= s.Ballot.Era
	return wellFormed && env.clock.sanePoint(s.Point) && env.Signer.Seals(s)
}

func (env *environment) self() Seat   { return env.Signer.Seat() }
func (env *environment) nonce() Nonce { return Nonce(env.Random() | 1) }

// These are short for questions to the [Membership]. They leave out the standbys.
func (env *environment) members() Membership         { return env.Signer.Members() }
func (env *environment) all() Seats                  { return env.members().Seats() }
func (env *environment) seats() iter.Seq[Seat]       { return env.all().Each() }
func (env *environment) majority() int               { return env.members().Majority() }
func (env *environment) isMajority(seats Seats) bool { return env.members().IsMajority(seats) }

// others yields the seats of a set, except this replica's.
func (env *environment) others(seats Seats) iter.Seq[Seat] {
	return (seats & env.everyone()).Without(env.self()).Each()
}

// anyOf returns a random seat of a set that is not empty.
func (env *environment) anyOf(seats Seats) Seat {
	for range env.Random() % uint64(seats.Count()) {
		seats &= seats - 1
	}
	return Seat(bits.TrailingZeros16(uint16(seats)))
}

// beginStep takes the slice to which this step's effects are appended, and endStep gives it back.
func (env *environment) beginStep(out []Effect) { env.out = out }

func (env *environment) endStep() (out []Effect) {
	out, env.out = env.out, nil
	return out
}

func (env *environment) emit(effect Effect) { env.out = append(env.out, effect) }

func (env *environment) send(to Seats, message Message) {
	if to &= env.everyone().Without(env.self()); to != 0 {
		env.emit(Send{To: to, Message: message})
	}
}

func (env *environment) notify(kind NoticeKind, format string, args ...any) {
	env.emit(Notice{Kind: kind, Detail: fmt.Sprintf(format, args...)})
}
