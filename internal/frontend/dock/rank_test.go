package dock

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func TestAGatewayWithLimitedRightsHasAFleetsRenewalsSparedAndNoMore(t *testing.T) {
	var r ranker
	exempt := func(renewal, judged bool, at time.Time) (count int) {
		for range 3 * sparedRenewals {
			request := backend.Request{Renewal: renewal, Client: &backend.Client{Name: "rtu"}}
			if r.rank(&request, judged, at, "gw-12", true); request.Arrived.IsZero() {
				count++
			} else if !request.Arrived.Equal(at) {
				t.Fatal("its age counts from", request.Arrived)
			}
		}
		return count
	}
	for second := range int64(3) {
		at := time.Unix(second, 0)
		if others, judged, spared := exempt(false, false, at), exempt(true, true, at), exempt(true, false, at); others+judged > 0 || spared != sparedRenewals {
			t.Errorf("in second %d these are exempt: %d other calls, %d renewals to be judged and %d that it spared", second, others, judged, spared)
		}
	}
}
