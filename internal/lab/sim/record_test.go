package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// A reset may go on from entries that were never committed. Their indexes are then
// those of acknowledged writes that are lost, so the epoch's record must not vouch for them.
func TestRecordDoesNotHideALossBehindUncommittedEntries(t *testing.T) {
	slow.Test(t)
	story := func(wiped int) func(*stage) {
		return func(g *stage) {
			g.AllowResets()
			kept := g.Put("feeder/7")
			g.ConvergesWithin(time.Second)
			cast := g.Cast()
			deposed, rest := cast[:4], cast[4:]
			g.CutOff(deposed...)
			for i := range 3 {
				g.put(deposed[0], fmt.Sprint("never confirmed ", i))
			}
			g.Run(2 * time.Second)
			put := g.await(g.put(rest[0], "breaker/7"))
			g.Run(100 * time.Millisecond)

			g.CutOff(rest[wiped:]...)
			g.Wipe(rest[:wiped]...)
			g.ConvergesWithin(bound)
			record := g.ResetOnce()
			g.Lost(record, put)
			g.Demand(!ownsUpTo(record, kept), "%v does not vouch for %v, which is sealed and kept", record, kept)
			g.Heal()
			g.ConvergesWithin(bound)
		}
	}
	t.Run("five are wiped", func(t *testing.T) { tell(t, nine, story(5)) })
	t.Run("one is wiped, with give_up_after", func(t *testing.T) {
		tell(t, Options{Replicas: 9, GiveUpAfter: 15 * time.Second}, story(1))
	})
}
