package remote

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// lagAfterCut has four changes a second fill some of 1 Mbit/s, with their previous values, and cuts the link for 4 s.
// It returns an error if a watch is over a second behind, at any time in the ten seconds after it has had so long to catch up.
func lagAfterCut(t *testing.T, share float64, prevKV bool, allowed time.Duration) (wrong error) {
	const rate, hertz = 125_000, 4
	story(t, 1, func(r *rig) {
		g, value := r.gatewayOver(rate), strings.Repeat("v", int(share*rate/hertz/2))
		var seen, written atomic.Int64
		first := int64(do(r.Backend, put("other", "")).GetHeader().GetIndex()) + 1
		r.running.Go(func() {
			for ; r.ctx.Err() == nil; time.Sleep(100 * ms) {
				stream := g.broker.Open(r.ctx)
				for err := stream.Create(watch.Spec{Key: []byte("k"), PrevKV: prevKV, StartRevision: first + seen.Load()}); err == nil; {
					var responses []watch.Response
					responses, err = stream.Next()
					for _, response := range responses {
						seen.Add(int64(len(response.Events)))
					}
				}
				stream.Close()
			}
		})
		r.running.Go(func() {
			for tick := time.Tick(time.Second / hertz); r.ctx.Err() == nil; <-tick {
				do(r.Backend, put("k", value))
				written.Add(1)
			}
		})
		time.Sleep(5 * time.Second)
		r.replicas[0].pause(true)
		time.Sleep(4 * time.Second)
		r.replicas[0].pause(false)
		time.Sleep(allowed)
		for range 40 {
			if time.Sleep(time.Second / hertz); written.Load()-seen.Load() > hertz {
				wrong = fmt.Errorf("with %v of the link, it is %d changes behind", share, written.Load()-seen.Load())
			}
		}
	})
	return wrong
}

func TestAWatchCatchesUpOnALinkThatIsNearlyFull(t *testing.T) {
	for _, wrong := range []error{lagAfterCut(t, 0.7, false, 15*time.Second), lagAfterCut(t, 0.85, false, 15*time.Second)} {
		if wrong != nil {
			t.Error(wrong)
		}
	}
}

// With headers the changes leave a tenth of the link, in which the cut's backlog could cross in 40 s.
func TestKnownBugAWatchOfPreviousValuesStaysBehindOnALinkThatIsNearlyFull(t *testing.T) {
	knownbug.Shows(t, lagAfterCut(t, 0.85, true, 80*time.Second))
}
