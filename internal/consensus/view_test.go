package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// rigsWithDisks returns a group, and a function that runs it for a while with some disks failing.
func rigsWithDisks(t *testing.T) (rigs [rigSeats]*rig, run func(failing Seats)) {
	for seat := range rigs {
		rigs[seat] = newRig(testSecret, Seat(seat))
	}
	return rigs, func(failing Seats) {
		for range 100 {
			for from, r := range rigs {
				tick := Tick{Clock: Built, DiskErrors: failing.Has(Seat(from))}
				r.step(t, tick, CheckpointReport{Order: r.checkpoints.order, Held: r.checkpoints.listed}, r.progress)
				sent := r.sent
				r.sent = nil
				for _, send := range sent {
					for to := range r.env.others(send.To) {
						rigs[to].step(t, Received{From: Seat(from), Message: send.Message})
					}
				}
			}
		}
	}
}

func TestOnlyPeersWithSoundDisksSpareAReplica(t *testing.T) {
	rigs, run := rigsWithDisks(t)
	for _, failing := range []Seats{0b000, 0b001, 0b011, 0b111, 0b000} {
		run(failing)
		for seat, r := range rigs {
			if want := failing&^(1<<seat) == 0; r.Spared() != want {
				t.Errorf("the disks of %03b fail, and seat %d is spared: %v", failing, seat, !want)
			}
		}
	}
	peer := &rigs[0].peers.seats[1].status
	if peer.Condition = Checking; rigs[0].Spared() {
		t.Error("it counts on a peer that is still being refilled")
	}
	peer.Condition = Whole
	if rigs[0].peers.seats[1].silence = leaderTimeout; rigs[0].Spared() {
		t.Error("it counts on a peer that it does not hear")
	}
}

func TestNewsIsAsOldAsTheBeatThatAMajorityHasEchoed(t *testing.T) {
	rigs, run := rigsWithDisks(t)
	run(0)
	r := rigs[0]
	before := r.View()
	for range 4 {
		r.step(t, Tick{Clock: Built})
		r.step(t, Received{From: 1, Message: &Heartbeat{Echo: before.Beat}})
	}
	if v := r.View(); before.NewsAge > napTicks+2 || v.Beat-v.NewsAge != before.Beat {
		t.Errorf("at beat %d the news was %d old, and at %d it is %d", before.Beat, before.NewsAge, v.Beat, v.NewsAge)
	}
}

func TestViewSaysHowFarTheOthersHaveApplied(t *testing.T) {
	rigs, run := rigsWithDisks(t)
	run(0)
	r := rigs[0]
	for range napTicks + leaderTimeout {
		r.step(t, Tick{Clock: Built})
	}
	for seat, position := range []uint64{900, 800} {
		var confirmation Confirmation
		confirmation.Position = position
		r.step(t, Received{From: Seat(seat + 1), Message: &Heartbeat{Echo: r.View().Beat, Confirmations: []Confirmation{confirmation}}})
		if got := r.View().Reached; got != position {
			t.Errorf("with %d peers heard, they have reached %d", seat+1, got)
		}
	}
}

func TestReliefIsWhatAMajorityOfTheOthersHasStored(t *testing.T) {
	rigs, run := rigsWithDisks(t)
	run(0b001)
	r := rigs[0]
	stored := r.peers.seats[1].status.Head
	ahead := &r.peers.seats[2].status.Head
	ahead.Position += 5
	if got := r.Relief(); got.Highest != *ahead || got.Stored != stored {
		t.Errorf("with heads at %v and %v it is %+v", stored, *ahead, got)
	}
	if run(0b011); r.Relief() != (Relief{}) {
		t.Error("two replicas that are off count on each other")
	}
}

func TestFilesAreNeededUntilAMajorityHasCaughtUpWithoutThem(t *testing.T) {
	var w ReliefWait
	for _, step := range []struct {
		highest, stored uint64
		want            bool
	}{{0, 0, false}, {0, 0, false}, {9, 5, false}, {12, 8, false}, {0, 0, false}, {15, 9, false}, {20, 15, true}} {
		r := Relief{Highest: Point{Position: step.highest}, Stored: Point{Position: step.stored}}
		if w.Over(r) != step.want {
			t.Errorf("wrong at %+v", step)
		}
	}
}
