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
		reply := &Fetched{Records: []Record{{Bodies: []Batch{{Data: make([]byte, 1<<20)}}}}}
		took, overtaken := log.onAnswered(sound, reply)
		f.onFetched(sound, reply, took, overtaken)
	}
	if f.patience() > fetchTimeout || f.laggards != 1<<mute {
		t.Errorf("the next fetch may take %d ticks, and %v are asked last", f.patience(), f.laggards)
	}
}
