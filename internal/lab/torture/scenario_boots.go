package torture

import "time"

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
