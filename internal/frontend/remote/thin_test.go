package remote

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

func TestAWriteMayTakeSecondsToCrossItsLink(t *testing.T) {
	for _, c := range []struct {
		roundTrip     time.Duration
		rate, written int
	}{{10 * ms, 16_000, 30_000}, {10 * ms, 16_000, 42_000}, {10 * ms, 8000, 15_000}, {600 * ms, 16_000, 20_000}, {10 * ms, 250_000, 600_000}} {
		story(t, 2, func(r *rig) {
			r.roundTrip = c.roundTrip
			g, value := r.gateway(), strings.Repeat("v", c.written)
			time.Sleep(5 * time.Second)
			g.inUse().perByte.Store(int64(time.Second) / int64(c.rate))
			large := start(g, put("k", value), new(client))
			time.Sleep(50 * ms)
			if err := errors.Join(do(g, add("n")).err, (<-large).err); err != nil {
				t.Fatalf("with %+v: %v", c, err)
			}
			time.Sleep(10 * time.Second)
			if pair := do(r.Backend, get("k")).GetRange().GetKvs()[0]; string(pair.Value) != value || pair.Version != 1 || r.count("n") != 1 || g.View().Moves != 0 {
				t.Errorf("with %+v it has version %d and the count %d, after %d moves", c, pair.Version, r.count("n"), g.View().Moves)
			}
		})
	}
}

// It would take a minute. The link is given up, and the write with it.
func TestAWriteThatCannotCrossInTimeNeitherAppliesNorHoldsTheLink(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		lease := do(g, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 600}}}).GetLeaseGrant().GetId()
		g.inUse().perByte.Store(int64(time.Second / 16_000))
		if err := do(g, put("k", strings.Repeat("v", 1<<20))).err; !errors.Is(err, backend.ErrUnknown) {
			t.Fatal(err)
		}
		began := time.Now()
		if r.must(do(g, &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: lease}}}).err); time.Since(began) > time.Second {
			t.Error("a renewal then took", time.Since(began))
		}
		if time.Sleep(2 * time.Minute); r.value("k") != "" {
			t.Error("it was applied late")
		}
	})
}
