package consensus

import "testing"

// scoreSilences lets the two peers of seat 0 show the same silences for some ticks.
func (r *rig) scoreSilences(first, second, duration ticks) {
	r.peers.seats[1].silence, r.peers.seats[2].silence = first, second
	for range duration {
		r.env.beat++
		r.stragglers.tick(&r.env, &r.peers)
	}
}

func TestPeerIsNotLateBecauseAnotherNaps(t *testing.T) {
	r := newRig(testSecret, 0)
	if r.scoreSilences(0, 1, oneSecond); r.stragglers != (stragglers{}) {
		t.Error(r.stragglers)
	}
}

func TestOnlyAPeerThatWasLateButPresentIsFitful(t *testing.T) {
	for silence, want := range map[ticks]bool{3: true, peerTimeout: false} {
		r := newRig(testSecret, 0)
		r.scoreSilences(1, silence, oneSecond)
		r.scoreSilences(1, 1, 2*oneSecond)
		if r.stragglers.seats(&r.env) != 0 || r.stragglers.fitful(&r.env, &r.peers).Has(2) != want {
			t.Errorf("2 s after a silence of %d: %v", silence, r.stragglers)
		}
	}
}

func TestCorruptRecordsFade(t *testing.T) {
	r := newRig(testSecret, 0)
	for seat := range rigSeats {
		r.stragglers.record[seat] = never
	}
	if r.scoreSilences(1, 1, 7*oneSecond); r.stragglers != (stragglers{}) {
		t.Error(r.stragglers)
	}
}
