package server

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/core"
)

func TestBatchThatIsArrivingIsNotFetchedForAWhile(t *testing.T) {
	var o overdue
	began, whole, part := time.Now(), new(core.Fetch), &core.FetchPart{Omit: ^core.Seats(0b010)}
	for i, c := range []struct {
		question core.Message
		arriving core.Seats
		view     core.View
		after    time.Duration
		asked    bool
	}{
		{part, 0b010, core.View{State: core.StateServing, Tip: 7}, 0, false},
		{part, 0b100, core.View{State: core.StateServing, Tip: 7}, 0, true},
		{whole, 0b100, core.View{State: core.StateServing, Tip: 7}, time.Second, false},
		{whole, 0, core.View{State: core.StateServing, Tip: 7}, time.Second, true},
		{whole, 0b100, core.View{State: core.StateRepairing, Tip: 7}, time.Second, true},
		{whole, 0b100, core.View{State: core.StateServing, Tip: 7}, 2 * longestOverdue, true},
		{whole, 0b100, core.View{State: core.StateServing, Tip: 8}, 2 * longestOverdue, false},
	} {
		if o.worthAsking(c.question, c.arriving, &c.view, began.Add(c.after)) != c.asked {
			t.Errorf("case %d: it should be %v", i, c.asked)
		}
	}
}
