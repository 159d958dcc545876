package consensus

import (
	"testing"

	. "github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestTheWaitForAMutePeerIsNotChargedToTheOneThatAnswers(t *testing.T) {
	const mute, sound Seat = 0, 1
	var f fetcher
	for range 10 {
		gap := &item{stored: true}
		log := chainLog{gaps: []*item{gap}}
		log.onRequested([]gapRequest{{gap, 1 << mute, f.timeout(gap, 0)}})
		for gap.wait > 0 {
			log.tickGaps(1<<mute|1<<sound, f.longestWait())
		}
		log.onRequested([]gapRequest{{gap, 1 << sound, f.timeout(gap, 0)}})
		reply := largeReply()
		took, overtaken := log.onAnswered(sound, reply)
		f.onFetched(sound, reply, took, overtaken)
	}
	if f.patience() > fetchTimeout || f.laggards != 1<<mute {
		t.Errorf("the next fetch may take %d ticks, and %v are asked last", f.patience(), f.laggards)
	}
}

func TestCountsNearTheirLimitsDoNotMakeAFetchPatient(t *testing.T) {
	for check := range ticks(1000) {
		if f := (fetcher{took: never - check, tookCheck: check}); f.patience() > 0 {
			t.Fatalf("with %d and %d a fetch may take %d ticks", f.took, check, f.patience())
		}
	}
	if f := (fetcher{took: maxTicks + 1, tookCheck: ^(maxTicks + 1)}); f.patience() != slowestReply {
		t.Errorf("after the slowest reply that is measured, a fetch may take only %d ticks", f.patience())
	}
}

func largeReply() *Fetched {
	return &Fetched{Records: []Record{{Bodies: []Batch{{Data: make([]byte, 1<<20)}}}}}
}

// A link that carried one reply alone may next be shared by three.
func TestAFetchWaitsThreeTimesAsLongAsTheLastLargeReplyTook(t *testing.T) {
	for _, took := range []ticks{oneSecond / 2, 2 * oneSecond, 8 * oneSecond} {
		var f fetcher
		f.onFetched(0, largeReply(), took, 0)
		gap := &item{stored: true}
		log := chainLog{gaps: []*item{gap}}
		log.onRequested([]gapRequest{{gap, 1, f.timeout(gap, 0)}})
		for range 3*took - 1 {
			log.tickGaps(1, f.longestWait())
		}
		if gap.wait == 0 {
			t.Errorf("after a reply that took %d ticks, the next fetch is repeated in under %d", took, 3*took)
		}
	}
}

// The copy has shared this replica's link with the reply that is awaited, whichever peer sent it.
func TestASecondCopyFromAnyPeerProlongsTheWaitAndCountsTowardsTheReplysTime(t *testing.T) {
	const asked, took = Seat(1), 2 * oneSecond
	for _, copier := range []Seat{asked, 2} {
		n := newRig(testSecret, 0).Node
		n.fetcher.onFetched(asked, largeReply(), took, 0)
		gap := &item{stored: true}
		gap.Prev[0] = 1
		n.log.gaps = []*item{gap}
		n.log.onRequested([]gapRequest{{gap, 1 << asked, n.fetcher.timeout(gap, 0)}})
		for range took {
			n.log.tickGaps(n.env.all(), n.fetcher.longestWait())
		}
		n.onFetched(copier, largeReply())
		if gap.wait < n.fetcher.patience() || gap.pending != took {
			t.Errorf("after a copy from seat %d the fetch waits %d ticks more, and has taken %d", copier, gap.wait, gap.pending)
		}
	}
}
