package remote

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// The other gateways are asked once an outage has lasted for askAfter, and again after each askInterval.
const askAfter, askInterval = 100 * time.Millisecond, 100 * time.Millisecond

// witnesses are the other gateways that clients are told of, while they are being asked. Run's goroutine owns them.
//
// Invariant: none is needed.
// Restored: each answer replaces the last, and each outage starts anew.
type witnesses struct {
	dismiss context.CancelFunc
	// answers has a status of gRPC's health service for each. That is UNKNOWN for one that does not answer.
	answers []atomic.Int32
}

// areOut reports whether there are some, and each says that it cannot serve, or hears no replica. One that is silent may be serving beyond a cut.
func (w *witnesses) areOut() bool {
	for i := range w.answers {
		if w.answers[i].Load() != int32(health.HealthCheckResponse_NOT_SERVING) {
			return false
		}
	}
	return len(w.answers) > 0
}

// consult begins or ends the asking.
func (b *Backend) consult(life context.Context, wanted bool) {
	w := &b.witnesses
	if !wanted && w.dismiss != nil {
		w.dismiss()
		*w = witnesses{}
	} else if wanted && w.dismiss == nil && len(b.config.Gateways) > 1 {
		ctx, dismiss := context.WithCancel(life)
		others := b.config.Gateways[1:]
		answers := make([]atomic.Int32, len(others))
		for i, url := range others {
			b.running.Go(func() { b.question(ctx, url, &answers[i]) })
		}
		*w = witnesses{dismiss, answers}
	}
}

func (b *Backend) question(ctx context.Context, url string, answer *atomic.Int32) {
	_, address, _ := strings.Cut(url, "://")
	conn, err := grpc.NewClient("passthrough:///"+address, secured(b.config.GatewayTLS), grpc.WithContextDialer(b.config.Dial))
	if err != nil {
		return
	}
	defer conn.Close()
	for ctx.Err() == nil {
		asking, cancel := context.WithTimeout(ctx, 2*longestRoundTrip)
		response, _ := health.NewHealthClient(conn).Check(asking, &health.HealthCheckRequest{Service: backend.InTouchService}) // without one the status is UNKNOWN
		cancel()
		answer.Store(int32(response.GetStatus()))
		select {
		case <-ctx.Done():
		case <-time.After(askInterval):
		}
	}
}
