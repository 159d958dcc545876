package pace

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

func TestBatchThatIsArrivingIsNotFetchedForAWhile(t *testing.T) {
	var o Overdue
	began, whole, part := time.Hour, new(protocol.Fetch), &protocol.FetchPart{Omit: ^protocol.Seats(0b010)}
	for i, c := range []struct {
		question protocol.Message
		arriving protocol.Seats
		view     consensus.View
		after    time.Duration
		asked    bool
	}{
		{part, 0b010, consensus.View{State: consensus.StateServing, Tip: 7}, 0, false},
		{part, 0b100, consensus.View{State: consensus.StateServing, Tip: 7}, 0, true},
		{whole, 0b100, consensus.View{State: consensus.StateServing, Tip: 7}, time.Second, false},
		{whole, 0, consensus.View{State: consensus.StateServing, Tip: 7}, time.Second, true},
		{whole, 0b100, consensus.View{State: consensus.StateRepairing, Tip: 7}, time.Second, true},
		{whole, 0b100, consensus.View{State: consensus.StateServing, Tip: 7}, 2 * longestOverdue, true},
		{whole, 0b100, consensus.View{State: consensus.StateServing, Tip: 8}, 2 * longestOverdue, false},
	} {
		if o.WorthAsking(c.question, c.arriving, &c.view, began+c.after) != c.asked {
			t.Errorf("case %d: it should be %v", i, c.asked)
		}
	}
}
