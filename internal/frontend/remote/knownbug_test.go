package remote

import (
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// Either gives the gateway the same bytes as a blackout does.
func TestKnownBugACutOfAllAdvertisedGatewaysLeavesAStockWatchSilent(t *testing.T) {
	for others, cut := range map[string]string{"nn": "sss", "": "kkk"} {
		story(t, 3, func(r *rig) {
			r.addOthers(others)
			r.seat()
			w := r.gateway().watch("n", "")
			r.strike(cut)
			r.must(do(r.Backend, add("n")).err)
			var wrong error
			if time.Sleep(5 * time.Second); !w.ended() {
				wrong = errors.New("the watch is silent, though the group has gone on")
			}
			r.within(longestBlackout, "the watch is ended", w.ended)
			knownbug.Shows(t, wrong)
		})
	}
}
