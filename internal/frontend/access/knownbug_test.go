package access

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// thinLink takes most of a second for each reply, and counts those that are large.
type thinLink struct {
	backend.Backend
	large *atomic.Int64
}

func (l thinLink) Submit(request backend.Request, done func(backend.Reply, error)) {
	l.Backend.Submit(request, func(reply backend.Reply, err error) {
		if len(reply.Wrapped) > 1<<10 {
			l.large.Add(1)
		}
		time.AfterFunc(900*time.Millisecond, func() { done(reply, err) })
	})
}

func TestKnownBugAReplicaThatIsBehindFetchesTheListOfRevocationsManyTimes(t *testing.T) {
	withRevoker(t, func(r revoker) {
		fleet := map[string]uint64{}
		for i := range 1000 {
			fleet[fmt.Sprint("meter-", i)] = 1
		}
		r.revoke(New(Config{Authority: &r.key.PublicKey}), fleet)
		link := thinLink{r.group, new(atomic.Int64)}
		r.replica(Config{}, link)
		var wrong error
		if copies := link.large.Load(); copies > 2 {
			wrong = fmt.Errorf("%d copies of the list were sent in the first second", copies)
		}
		knownbug.Shows(r.t, wrong)
	})
}
