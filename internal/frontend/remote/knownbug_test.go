package remote

import (
	"errors"
	"fmt"
	"strings"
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

// It must first ask the other gateways about a blackout, which takes three round trips.
func TestKnownBugAFarGatewayThatIsCutOffEndsAStockWatchLate(t *testing.T) {
	story(t, 3, func(r *rig) {
		r.roundTrip = 600 * ms
		r.addOthers("y")
		w := r.gateway().watch("n", "")
		time.Sleep(5 * time.Second)
		r.strike("sss")
		var wrong error
		if time.Sleep(2400 * ms); !w.ended() {
			wrong = errors.New("the watch is still open, and silent")
		}
		r.within(2600*ms, "the watch is ended", w.ended)
		knownbug.Shows(t, wrong)
	})
}

// The proxy answers the echo, and has had no news of its client. The gateway gets the same bytes as from one that waits.
func TestKnownBugALongWriteOutlivesAClientThatIsCutOffFromItsProxy(t *testing.T) {
	story(t, 1, func(r *rig) {
		proxy := new(client)
		outcome := start(r.gatewayOver(16_000), put("breaker", strings.Repeat("c", 200_000)), proxy)
		time.Sleep(5 * time.Second)
		r.must(do(r.Backend, put("breaker", "open")).err)
		var wrong error
		if <-outcome; r.value("breaker") != "open" {
			wrong = errors.New("it applied late")
		}
		knownbug.Shows(t, wrong)
	})
}

// The path is wide, and lets packets through only every 200 ms. That delay passes for a queue, however small the window becomes.
func TestKnownBugAPathThatStuttersThrottlesABusyClient(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, p := r.gateway(), r.replicas[0]
		r.must(do(r.Backend, put("k", strings.Repeat("v", 200))).err)
		time.Sleep(3 * time.Second)
		r.running.Go(func() {
			for ; r.ctx.Err() == nil; time.Sleep(6 * ms) {
				p.pause(true)
				time.Sleep(200 * ms)
				p.pause(false)
			}
		})
		var outcomes []<-chan result
		for ; len(outcomes) < 4000; time.Sleep(ms) {
			outcomes = append(outcomes, start(g, get("k"), new(client)))
		}
		began := time.Now()
		for _, outcome := range outcomes {
			<-outcome
		}
		var wrong error
		if time.Since(began) > time.Second {
			wrong = fmt.Errorf("the last of 1,000 reads a second was %v late", time.Since(began))
		}
		knownbug.Shows(t, wrong)
	})
}

// The sieve knows only keys and prefixes, and the two ends of this range share none.
func TestKnownBugAWatchOfARangeLetsOtherKeysCrossTheLink(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, p := r.gateway(), r.replicas[0]
		g.watch("a", "c")
		r.busy()
		before := p.bytes.Load()
		var wrong error
		if time.Sleep(5 * time.Second); p.bytes.Load()-before > 50_000 {
			wrong = fmt.Errorf("%d bytes have crossed, and no watched key has changed", p.bytes.Load()-before)
		}
		knownbug.Shows(t, wrong)
	})
}

// Wide ranges would bring the busy keys too, so each read of history names all the watched ones.
func TestKnownBugManyWatchesAmongBusyKeysCatchUpSlowlyOnAThinLink(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gatewayOver(16_000)
		events := r.watchMany(g, 4000)
		g.inUse().kill()
		for i := range 200 {
			r.must(do(r.Backend, put(fmt.Sprint("setpoints/rtu-", 1000+i, "/log"), string(make([]byte, 1000)))).err)
		}
		r.must(do(r.Backend, add("setpoints/rtu-7")).err)
		var wrong error
		if time.Sleep(5 * time.Second); events.Load() == 0 {
			wrong = errors.New("a change of a few bytes has not come in 5 s")
		}
		r.within(time.Minute, "it comes", func() bool { return events.Load() == 1 })
		knownbug.Shows(t, wrong)
	})
}
