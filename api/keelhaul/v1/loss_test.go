package keelhaulv1

import "testing"

func TestARollCallThatVouchesForNothingIsStillARollCall(t *testing.T) {
	r := &EpochsResponse{Epochs: []*Epoch{
		{Epoch: 5, Index: 50, PreviousEpoch: 1, PreviousIndex: 9, Lossy: true},
		{Epoch: 7, Index: 70, Lossy: true, RollCall: true},
	}}
	if r.LastLoss() != 70 || r.LastLossButRollCalls() != 50 {
		t.Errorf("the last loss is at %d, and without roll calls at %d", r.LastLoss(), r.LastLossButRollCalls())
	}
}
