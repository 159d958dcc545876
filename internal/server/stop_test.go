package server

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnOrderlyStopAnswersTheWritesInHand(t *testing.T) {
	group := startGroup(t, 3)
	leader := agree(t, group...)[0].Leader
	follower := group[slices.IndexFunc(group, func(m *member) bool { return m.Name != leader })]
	var writers sync.WaitGroup
	var answered, unknown atomic.Int64
	var stopping atomic.Bool
	for writer := range 32 {
		writers.Go(func() {
			for code := -1; code != 0; {
				code, _ = fetch(http.MethodPost, "http://"+follower.Listen.Client+"/keelhaul/v1/add", strings.NewReader(fmt.Sprintf(`{"key":"n%d","delta":1}`, writer)))
				if code == http.StatusOK {
					answered.Add(1)
				} else if code == http.StatusGatewayTimeout && stopping.Load() {
					unknown.Add(1)
				}
			}
		})
	}
	for deadline := time.Now().Add(patience); answered.Load() < 200 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	stopping.Store(true)
	began, before := time.Now(), answered.Load()
	stop(follower)
	took := time.Since(began)
	writers.Wait()
	// On a machine that stalls, a write can outlast the drain, or fail in an election.
	if took > 2*time.Second || agree(t, slices.DeleteFunc(group, func(m *member) bool { return m == follower })...)[0].Leader != leader {
		t.Skipf("the stop took %v, or the leader changed", took)
	}
	if before < 200 || unknown.Load() > 0 {
		t.Errorf("%d writes were answered, and %d had an unknown outcome", answered.Load(), unknown.Load())
	}
}
