package torture

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A scenario applies faults while the load runs, and says what it expects of
// them beyond the promises. When it returns, every fault has been undone.
type scenario struct {
	name, about string
	play        func(*run)
	// cuts says that it needs partitions, which cost a relay on every link.
	cuts, givesUp bool
	// precaution says that it needs old_disks below the default.
	precaution bool
}

var scenarios = []scenario{
	{name: "random", about: "random outages of any replicas, and random corruption of a minority", play: func(r *run) { r.storms(r.minority()) }, cuts: true},
	{name: "crashes", about: "random kills, pauses, partitions and full disks", play: func(r *run) { r.storms(0) }, cuts: true},
	{name: "chaos", about: "random outages and corruption of all replicas; new epochs are allowed", play: func(r *run) { r.storms(len(r.Endpoints)) }, cuts: true},
	{name: "calm", about: "no faults: no change of leader, no repair", play: calm},
	{name: "kill-leader", about: "one change of leader, and writes stall for at most 0.3 s", play: killLeader},
	{name: "kill-followers", about: "a minority dies: no change of leader, and writes stall for at most 0.05 s", play: killFollowers},
	{name: "pause-leader-and-one", about: "a 3 s pause of two replicas costs one change of leader", play: pauseLeaderAndOne},
	{name: "restart-all", about: "kill -9 every replica at once, --count times (5): same epoch", play: restartAll},
	{name: "power-cut", about: "reboot every replica at once, --count times (5): a roll call's epoch each time, and nothing lost", play: powerCut},
	{name: "power-cut-maps", about: "all reboot, again while they warm, and then with their maps missing, old, torn or random: nothing lost", play: powerCutMaps},
	{name: "power-cut-saves", about: "all reboot in the middle of saving, and then with a minority's pieces old, torn, random or missing: nothing lost", play: powerCutSaves},
	{name: "power-cut-few-dead", about: "with old_disks = 2, all reboot and two of nine stay dead: one epoch within 30 s, and nothing lost", play: powerCutFewDead, precaution: true},
	{name: "power-cut-many-dead", about: "all reboot, and the largest minority stays dead: the rest wait, and say for whom", play: powerCutManyDead},
	{name: "power-cut-warned", about: "all say their last words, and two of nine stay dead: the rest serve within 30 s; then again with four old disks, and nothing lost", play: warnedPowerCut},
	{name: "old-disk", about: "the only holder of some writes restarts on an old disk: the group waits, and loses nothing", play: oldDisk((*run).kill), cuts: true},
	{name: "old-disk-reboot", about: "the same, but its machine reboots", play: oldDisk((*run).reboot), cuts: true},
	{name: "minority-destroyed", about: "the largest minority, with the leader, restarts on random bytes", play: destroyed(func(r *run) int { return r.minority() })},
	{name: "minority-everything", about: "each kind of corruption in turn on the largest minority, with the leader", play: minorityEverything},
	{name: "counters", about: "counters near 2^64 in followers do not delay the replacing of a paused leader", play: counters},
	{name: "overflow-everywhere", about: "all restart with a certified ballot near 2^64: one reset, and the data is kept", play: overflowEverywhere},
	{name: "overflow-live", about: "all are shown a sealed index near 2^64 as they run: one reset, and writes stall under a second", play: overflowLive},
	{name: "split-digests", about: "every replica holds a different wrong record: at most one reset", play: splitDigests},
	{name: "rot-everywhere", about: "different parts of all replicas' data rot: nothing lost, same epoch", play: corruptEverywhere},
	{name: "rot-in-config", about: "all replicas' configurations and keys rot, and all restart: an alarm, nothing lost, same epoch", play: corruptConfig},
	{name: "five-destroyed", about: "the smallest majority restarts on random bytes: one reset, and what survived is kept", play: destroyed(func(r *run) int { return r.minority() + 1 })},
	{name: "all-destroyed", about: "all restart on random bytes: one reset, and stamps still rise", play: destroyed(func(r *run) int { return len(r.Endpoints) })},
	{name: "doubt-waits", about: "a majority in doubt refuses, says whom it waits for, and loses nothing", play: doubt, cuts: true},
	{name: "doubt-gives-up", about: "a majority in doubt resets, and serves within 30 s", play: doubt, cuts: true, givesUp: true},
	{name: "flipped-bit", about: "--count bits (1) flip in a stopped follower's checkpoint: repair stays in proportion", play: flippedBit},
	{name: "memory-injections", about: "--count injections (100) into live memory, with a count of each outcome", play: memoryInjections},
}

const outside = "outside"

func findScenario(options Options) (scenario, error) {
	if len(options.Endpoints) > 0 {
		return scenario{name: outside, play: watchOutside}, nil
	}
	for _, s := range scenarios {
		if s.name == options.Scenario {
			return s, nil
		}
	}
	return scenario{}, fmt.Errorf("there is no scenario called %q", options.Scenario)
}

// watchOutside assumes the worst of faults that it cannot see: that they may
// touch any replica, and last for the whole Duration.
func watchOutside(r *run) {
	if r.NewEpochs >= 0 {
		r.record.Expect.NewEpochs = &r.NewEpochs
	}
	r.hold(r.Duration, r.begin(Fault{What: "faults from outside may hit", Corrupts: r.NewEpochs != 0, Boots: true}, r.random.Perm(len(r.Endpoints))))
}

func (r *run) find(name, promise string, holds bool, format string, args ...any) {
	r.record.Findings = append(r.record.Findings, finding(name, promise, holds, format, args...))
}

// landed keeps a scenario from passing because its fault missed.
func (r *run) landed(hit bool) {
	if !hit {
		r.record.Findings = append(r.record.Findings, Verdict{Name: "injection", Promise: "the fault found something to damage", Result: Undecided})
	}
}

func calm(r *run) {
	r.record.Expect.LeaderChanges, r.record.Expect.RepairBytes = new(0), new(uint64(0))
	sleep(r.ctx, r.Duration)
}

func killLeader(r *run) {
	r.record.Expect.LeaderChanges, r.record.Expect.Stall = new(1), 300*time.Millisecond
	r.hold(3*time.Second, r.kill(r.seats(r.random)[0]))
}

func killFollowers(r *run) {
	r.record.Expect.LeaderChanges, r.record.Expect.Stall = new(0), 50*time.Millisecond
	r.hold(3*time.Second, r.kill(r.seats(r.random)[1:][:r.minority()]...))
}

func pauseLeaderAndOne(r *run) {
	r.record.Expect.LeaderChanges, r.record.Expect.Stall = new(1), 300*time.Millisecond
	r.hold(3*time.Second, r.pause(r.seats(r.random)[:min(2, r.minority())]...))
}

func restartAll(r *run) { stopAll(r, r.kill) }

func (r *run) stops() int { return cmp.Or(r.Count, 5) }

func stopAll(r *run, stop func(...int) func()) {
	for range r.stops() {
		stop(r.seats(r.random)...)()
		r.find("restart", "all serve again within 30 s", await(r.ctx, Patience, r.allServing), "they did not")
		sleep(r.ctx, between(r.random, 0, 2*time.Second))
	}
}

func destroyed(count func(*run) int) func(*run) {
	return func(r *run) {
		seats := r.seats(r.random)[:count(r)]
		r.record.Expect.NewEpochs, r.record.Expect.Salvage = new(0), len(seats) < len(r.Endpoints)
		if len(seats) > r.minority() {
			r.record.Expect.NewEpochs = new(1)
		}
		r.landed(r.corruptCold(inject.Order{Fault: "destroy"}, seats...))
	}
}

func minorityEverything(r *run) {
	r.record.Expect.NewEpochs = new(0)
	victims := r.seats(r.random)[:r.minority()]
	for _, corruption := range slices.Concat(corruptions, readOnlyCorruptions) {
		corruption(r, r.random, victims)
		sleep(r.ctx, 2*time.Second)
		if !await(r.ctx, Patience-2*time.Second, r.allServing) {
			r.find("each-fault", "all serve within 30 s of each fault", false, "they did not, at %v", r.now())
		}
	}
}

func counters(r *run) {
	r.record.Expect.Stall = time.Second
	seats := r.seats(r.random)
	// One follower fewer than a minority, in case the injection crashes them all.
	r.landed(r.corrupt(inject.Order{Fault: "counters", Count: inject.All}, seats[1:max(r.minority(), 2)]...))
	r.hold(3*time.Second, r.pause(seats[0]))
}

func overflowEverywhere(r *run) {
	r.record.Expect.NewEpochs, r.record.Expect.Salvage = new(1), true
	r.landed(r.corruptCold(inject.Order{Fault: "overflow"}, r.seats(r.random)...))
}

func overflowLive(r *run) {
	r.record.Expect.NewEpochs, r.record.Expect.Salvage, r.record.Expect.Stall = new(1), true, time.Second
	r.landed(r.corrupt(inject.Order{Fault: "overflow-seal", At: time.Now().Unix() + 2}, r.seats(r.random)...))
}

func splitDigests(r *run) {
	r.record.Expect.Salvage = true
	r.landed(r.corrupt(inject.Order{Fault: "forge-chunk"}, r.seats(r.random)...))
	sleep(r.ctx, 10*time.Second)
	r.locked(func() {
		resets := slices.Max(r.record.growth(func(s Sample) uint64 { return s.Resets }))
		r.find("one-reset", "overlapping resets collapse into one", resets <= 1, "there were %d", resets)
	})
}

func corruptEverywhere(r *run) {
	r.record.Expect.NewEpochs = new(0)
	seats, count := r.seats(r.random), cmp.Or(r.Count, 20)
	r.landed(r.corrupt(inject.Order{Fault: "scribble", In: inject.Data, Count: count, Bytes: 8}, seats...))
	r.landed(r.corrupt(inject.Order{Fault: "memory", In: inject.Chunks, Count: count, Bytes: 8}, seats...))
	sleep(r.ctx, 10*time.Second)
	r.landed(r.corruptCold(inject.Order{Fault: "scribble", In: inject.Data, Count: count, Bytes: 8, Seed: 1}, seats...))
}

// doubt puts writes on a bare majority, wipes one of its members, and hands
// that one to the other side. That side is a majority and cannot tell what it lacks.
func doubt(r *run) {
	seats := r.seats(r.random)
	doubtAfter(r, seats, func(seat int) bool { return r.corruptCold(inject.Order{Fault: "wipe"}, seat) })
}

// doubtAfter is doubt with any kind of damage, which it does to the middle one of the seats.
func doubtAfter(r *run, seats []int, damage func(seat int) (hit bool)) {
	holders, wiped, others := seats[:r.minority()], seats[r.minority()], seats[r.minority()+1:]
	defer r.cut(holders, others, true, true)()
	rejoin := r.cut([]int{wiped}, others, true, true)
	sleep(r.ctx, 3*time.Second)
	defer r.cut([]int{wiped}, holders, true, true)()
	r.landed(damage(wiped))
	rejoin()
	r.expectDoubt(others[0], holders)
}

// writesFromNow returns a function that reports whether a write has been acknowledged since.
func (r *run) writesFromNow() func() bool {
	since := int64(r.now())
	return func() bool {
		return slices.ContainsFunc(r.writers, func(a *actor) bool { return a.wroteAt.Load() > since })
	}
}

// expectDoubt demands that the majority around a seat waits for the holders, unless the group gives up.
func (r *run) expectDoubt(seat int, holders []int) {
	served := r.writesFromNow()
	if r.record.Expect.GivesUp {
		r.record.Expect.NewEpochs = new(1)
		r.find("doubt-ends", "a majority in doubt serves within 30 s", await(r.ctx, Patience, served), "it did not")
		sleep(r.ctx, 3*time.Second)
		return
	}
	r.record.Expect.NewEpochs = new(0)
	r.find("doubt-waits", "a majority in doubt refuses requests", !await(r.ctx, Patience, served), "it acknowledged a write")
	reason := cluster.ReadReason(r.Endpoints[seat])
	named := !slices.ContainsFunc(holders, func(seat int) bool { return !strings.Contains(reason, cluster.Name(seat)) })
	r.find("doubt-explains", "it says whom it waits for", named, "it waits for %s, and says %q", cluster.Names(holders), reason)
}

func flippedBit(r *run) {
	count := cmp.Or(r.Count, 1)
	r.record.Expect.RepairBytes = new(uint64(max(1<<20, 2*count*merkle.DefaultChunkSize)))
	r.landed(r.corruptCold(inject.Order{Fault: "scribble", In: inject.Checkpoints, Count: count}, r.seats(r.random)[len(r.Endpoints)-1]))
}
