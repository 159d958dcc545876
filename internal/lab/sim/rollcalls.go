package sim

import (
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// rollCallCheck keeps a roll call's epoch from excusing anything. The clients' history is judged as if
// the epoch before had gone on, unless a majority has gone back in time.
type rollCallCheck struct {
	// majorityWentBack is set once the holders of a write may all have lost it without a trace.
	majorityWentBack bool
	// epochOf has each entry's epoch, and continues the epoch that a roll call's is judged as.
	epochOf   map[checksum.Hash]uint64
	continues map[uint64]uint64
	// opens has the same for each entry that opens an epoch, as it was when the entry was made.
	opens map[checksum.Hash]uint64
	// calledFor has the ballots that were promised after a boot, or while a replica was corrupt. Only those may need a roll call.
	calledFor map[protocol.Ballot]bool
	// unplaced is the epoch of a roll call that was applied after an entry which nobody had sent or applied.
	unplaced uint64
}

func newRollCallCheck() rollCallCheck {
	return rollCallCheck{
		epochOf: map[checksum.Hash]uint64{}, continues: map[uint64]uint64{}, opens: map[checksum.Hash]uint64{}, calledFor: map[protocol.Ballot]bool{},
	}
}

// judged returns the epoch that an epoch is judged as.
func (c *rollCallCheck) judged(epoch uint64) uint64 {
	if earlier, ok := c.continues[epoch]; ok {
		return earlier
	}
	return epoch
}

func (r *checker) watchRollCalls(mail any) {
	switch mail := mail.(type) {
	case protocol.Written:
		if mail.Mark.Returned || r.hurt != 0 {
			r.calledFor[mail.Mark.Promise.Ballot] = true
		}
	case protocol.Recovered:
		for _, e := range mail.Entries { // a forged entry may show nowhere else
			if _, known := r.epochOf[e.Hash]; !known {
				r.epochOf[e.Hash] = e.Epoch
			}
		}
	case protocol.Apply:
		if mail.Intact() {
			r.noteEpoch(&mail.Entry) // of two entries that open one epoch, this is the one that counts
			// While nothing is judged, the mail may be forged. An epoch that opens then precedes every request that counts.
			if _, placed := r.opens[mail.Hash]; mail.Resets() && !placed && r.judgeFrom != never {
				r.unplaced = mail.Epoch
			}
		}
	case protocol.Send:
		if e, ok := mail.Message.(*protocol.Entry); ok {
			r.noteEpoch(e)
		}
	}
}

func (r *checker) noteEpoch(e *protocol.Entry) {
	if r.epochOf[e.Hash] = e.Epoch; !e.Resets() {
		return
	}
	before, known := r.epochOf[e.Prev]
	switch _, seen := r.opens[e.Hash]; {
	case seen:
	case e.Reset.RollCall && r.strict:
		r.opens[e.Hash] = 1
	case !e.Reset.RollCall || r.majorityWentBack:
		r.opens[e.Hash] = e.Epoch
	case known:
		r.opens[e.Hash] = r.judged(before)
	case e.Position == 1:
		r.opens[e.Hash] = 1
	default:
		return // the entry before it was never sent, and shows when it is applied
	}
	r.continues[e.Epoch] = r.opens[e.Hash]
}

// checkAcrossRollCalls is [checkHistory] for the history as it was, and again with no roll call's epoch in it.
func (r *checker) checkAcrossRollCalls(history []*operation) error {
	if r.unplaced != 0 {
		return fmt.Errorf("the roll call of epoch %d went on from an unknown entry", r.unplaced)
	}
	var joined []*operation
	for _, o := range history {
		o := *o
		o.stamp.epoch, o.floor.epoch = r.judged(o.stamp.epoch), r.judged(o.floor.epoch)
		joined = append(joined, &o)
	}
	if err := checkHistory(history, r.judgeFrom); err != nil {
		return err
	}
	return checkHistory(joined, r.judgeFrom)
}
