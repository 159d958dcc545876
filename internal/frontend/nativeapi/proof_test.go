package nativeapi

import (
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// elected is a backend that has had an election since the seal "shown". It refuses the first request
// with that proof, and answers the next with a seal of its own.
type elected struct {
	backend.Backend
	kinship backend.Kinship
	verdict []byte
	asked   atomic.Int64
}

func (e *elected) Compare(shown, later []byte) backend.Kinship {
	if string(shown) != "shown" || string(later) == "new epoch" {
		return backend.Unrelated
	}
	return e.kinship
}

func (e *elected) Submit(request backend.Request, done func(backend.Reply, error)) {
	switch {
	case string(request.Proof) != "shown":
		e.Backend.Submit(request, done)
	case e.asked.Add(1) == 1 || e.verdict == nil:
		done(backend.Reply{}, backend.ErrOverloaded)
	default:
		done(backend.Reply{Seal: e.verdict}, nil)
	}
}

func TestRepliesWaitForTheVerdictOnTheClientsSeal(t *testing.T) {
	for name, c := range map[string]struct {
		backend *elected
		want    codes.Code
	}{
		"no election":       {&elected{kinship: backend.Follows}, codes.OK},
		"the log has it":    {&elected{kinship: backend.LogDecides, verdict: []byte("same epoch")}, codes.OK},
		"a lower seal":      {&elected{kinship: backend.WentBack}, codes.Unavailable},
		"an epoch opens":    {&elected{kinship: backend.LogDecides, verdict: []byte("new epoch")}, codes.Unavailable},
		"the alarm goes on": {&elected{kinship: backend.LogDecides}, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			c.backend.Backend = newBackend(t)
			_, api := serve(t, c.backend)
			if replies, err := open(t, api, 1, []byte("damaged"), []byte("shown")).Recv(); status.Code(err) != c.want {
				t.Fatal(replies, err)
			}
		})
	}
}
