package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestOnlyPeersWithSoundDisksSpareAReplica(t *testing.T) {
	var rigs [rigSeats]*rig
	for seat := range rigs {
		rigs[seat] = newRig(testSecret, Seat(seat))
	}
	run := func(failing Seats) {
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
	for _, failing := range []Seats{0b000, 0b001, 0b011, 0b111, 0b000} {
		run(failing)
		for seat, r := range rigs {
			if want := failing|1<<seat != 0b111; r.Covered() != want {
				t.Errorf("the disks of %03b fail, and seat %d is covered: %v", failing, seat, !want)
			}
			if want := failing&^(1<<seat) == 0; r.Spared() != want {
				t.Errorf("the disks of %03b fail, and seat %d is spared: %v", failing, seat, !want)
			}
		}
	}
	peer := &rigs[0].peers.seats[1].status
	if peer.Condition = Checking; rigs[0].Spared() {
		t.Error("it counts on a peer that is still being refilled")
	}
	behind := &rigs[0].peers.seats[2].status
	if behind.Head, behind.Saved = (Point{}), (Checkpoint{Position: 99}); rigs[0].Covered() {
		t.Error("it counts on a peer that is behind, and has another checkpoint")
	}
}
