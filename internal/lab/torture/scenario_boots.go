package torture

import (
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/inject"
)

func powerCut(r *run) {
	r.record.Expect.NewEpochs, r.record.Expect.RollCalls = new(0), new(r.stops())
	stopAll(r, r.reboot)
}

// cutPower reboots every replica, and keeps some down, the leader among them.
func (r *run) cutPower(count int) (seats []int, revive func()) {
	seats = r.seats(r.random)
	restart := r.reboot(seats...)
	revive = r.kill(seats[:count]...)
	restart()
	return seats, revive
}

// loweredOldDisks is the old_disks of the scenarios that test the precaution: 2 of nine.
func loweredOldDisks(replicas int) int { return (replicas/2 + 1) / 2 }

// powerCutFewDead keeps down as many replicas as loweredOldDisks lets the rest do without.
func powerCutFewDead(r *run) {
	dead := r.minority() - loweredOldDisks(len(r.Endpoints))
	if r.landed(dead > 0); dead == 0 {
		return
	}
	r.record.Expect.NewEpochs, r.record.Expect.Lossless = new(1), true
	_, revive := r.cutPower(dead)
	r.find("precaution", "the rest serve within 30 s", await(r.ctx, Patience, r.writesFromNow()), "they did not")
	r.hold(3*time.Second, revive)
}

func powerCutManyDead(r *run) {
	seats, revive := r.cutPower(r.minority())
	defer revive()
	r.record.Expect.RollCalls = new(1)
	r.expectDoubt(seats[r.minority()], seats[:r.minority()])
}

// shutDown has some machines say their last words and reboot, one after another.
func (r *run) shutDown(seats ...int) (restart func()) {
	return r.outage(Fault{What: "last words and reboot", Boots: true}, seats, func(seat int) func() {
		sleep(r.ctx, time.Duration(slices.Index(seats, seat))*300*time.Millisecond)
		return r.group.ShutDown(seat)
	})
}

// warnedPowerCut keeps down as many as last words let the rest do without. After a second such blackout,
// a minority has its disks from the first. The group may then wait for the dead.
func warnedPowerCut(r *run) {
	r.record.Expect.NewEpochs, r.record.Expect.RollCalls = new(0), new(2)
	spare := len(r.Endpoints) - protocol.Founding(len(r.Endpoints)).ShortRoll()
	seats := r.seats(r.random)
	restart, revive := r.shutDown(seats...), r.kill(seats[:spare]...)
	oldDisks := map[int]inject.Order{}
	for _, seat := range seats[spare:][:r.minority()] {
		order, discard := r.saved(seat, "")
		defer discard()
		oldDisks[seat] = order
	}
	restart()
	r.find("last-words", "the rest serve within 30 s", await(r.ctx, Patience, r.writesFromNow()), "they did not")
	r.hold(3*time.Second, revive)
	await(r.ctx, Patience, r.allServing)

	restart, revive = r.shutDown(seats...), r.kill(seats[len(seats)-spare:]...)
	for seat, order := range oldDisks {
		r.landed(r.corrupt(order, seat))
	}
	restart()
	r.hold(13*time.Second, revive)
}

// oldDisk is doubt with a disk from before the writes in place of an empty disk.
func oldDisk(stop func(*run, ...int) func()) func(*run) {
	return func(r *run) {
		seats := r.seats(r.random)
		restart := r.kill(seats[r.minority()])
		order, discard := r.saved(seats[r.minority()], "")
		defer discard()
		restart()
		await(r.ctx, Patience, r.allServing)
		doubtAfter(r, seats, func(seat int) bool {
			defer stop(r, seat)()
			return r.corrupt(order, seat)
		})
	}
}
