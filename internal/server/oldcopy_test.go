package server

import "testing"

func TestTheLastEntryOfALogIsFoundWhileItsReplicaRuns(t *testing.T) {
	group := newGroup(t, 1)
	start(group...)
	defer stop(group...)
	written := group[0].put("k", "v")
	if last, err := lastEntry(ReplicaConfig(group[0].Config)); err != nil || last.Epoch != written.Epoch || last.Position < 3 {
		t.Errorf("the log ends at %v of epoch %d: %v", last.Point(), last.Epoch, err)
	}
}
