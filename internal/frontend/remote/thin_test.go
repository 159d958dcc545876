package remote

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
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

// It takes over a minute.
func TestALongWriteAppliesOnlyIfItsClientWaitsForIt(t *testing.T) {
	for _, waits := range []bool{true, false} {
		story(t, 1, func(r *rig) {
			g, writer := r.gatewayOver(16_000), new(client)
			lease, value := r.grant(g, 600), strings.Repeat("v", 1<<20)
			outcome := start(g, put("k", value), writer)
			time.Sleep(30 * time.Second)
			began := time.Now()
			if r.must(do(g, renew(lease)).err); time.Since(began) > 300*ms || !g.Crossing() {
				t.Errorf("a renewal took %v meanwhile, and that it is crossing is %v", time.Since(began), g.Crossing())
			}
			writer.gone.Store(!waits)
			err := (<-outcome).err
			time.Sleep(2 * time.Minute)
			if applied := r.value("k") == value; applied != waits || waits && err != nil || !waits && !errors.Is(err, backend.ErrRefused) || g.Crossing() {
				t.Errorf("that its client waits is %v, and that it applied is %v; it ended with %v", waits, applied, err)
			}
		})
	}
}

// All but the last slice have crossed when the link holds the rest, and the client goes elsewhere.
func TestAHeldLongWriteDoesNotUndoALaterOne(t *testing.T) {
	for held := time.Duration(0); held < 1500*ms; held += 50 * ms {
		story(t, 2, func(r *rig) {
			g, hasty := r.gatewayOver(16_000), new(client)
			p, outcome := g.inUse(), start(g, put("breaker", strings.Repeat("c", 16_000)), hasty)
			time.Sleep(held)
			p.up.shut.Store(true)
			hasty.gone.Store(true)
			<-outcome
			r.must(do(r.Backend, put("breaker", "open")).err)
			p.up.shut.Store(false)
			if time.Sleep(5 * time.Second); r.value("breaker") != "open" {
				t.Errorf("held after %v, it applied late", held)
			}
		})
	}
}

func TestLongCallsOutliveAMove(t *testing.T) {
	story(t, 2, func(r *rig) {
		g, value := r.gatewayOver(125_000), strings.Repeat("v", 1<<20)
		r.must(do(r.Backend, put("read", value)).err)
		read, written := start(g, get("read"), new(client)), start(g, put("written", value), new(client))
		time.Sleep(6 * time.Second)
		g.inUse().kill()
		got := <-read
		if r.must(errors.Join(got.err, (<-written).err)); string(got.GetRange().GetKvs()[0].Value) != value || do(r.Backend, get("written")).GetRange().GetKvs()[0].Version != 1 {
			t.Error("a value is wrong, or was written twice")
		}
	})
}

func TestAReplyThatNobodyWaitsForLeavesTheLink(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, hasty, p := r.gatewayOver(16_000), new(client), r.replicas[0]
		r.must(do(r.Backend, put("k", strings.Repeat("v", 1<<20))).err)
		outcome := start(g, get("k"), hasty)
		time.Sleep(5 * time.Second)
		hasty.gone.Store(true)
		err, before := (<-outcome).err, p.bytes.Load()
		if time.Sleep(10 * time.Second); err == nil || p.bytes.Load()-before > 10_000 {
			t.Errorf("it ended with %v, and the link then carried %d bytes", err, p.bytes.Load()-before)
		}
	})
}

func TestClientsShareALinkEquallyHoweverManyCallsTheyMake(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gatewayOver(125_000)
		r.must(do(r.Backend, put("k", strings.Repeat("v", 250_000))).err)
		var flood []<-chan result
		for range 20 {
			flood = append(flood, start(g, get("k"), &client{name: "flood"}))
		}
		time.Sleep(time.Second)
		began := time.Now()
		if r.must(do(g, get("k")).err); time.Since(began) > 5*time.Second {
			t.Error("2 s of the link took", time.Since(began))
		}
		for _, outcome := range flood {
			r.must((<-outcome).err)
		}
	})
}

func TestNoCallEndsALink(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		for _, size := range []int{1600 << 10, 2200 << 10, 4 << 20} {
			if err := do(g, get(strings.Repeat("k", size))).err; err != nil {
				t.Errorf("a read of %d bytes, which a replica answers: %v", size, err)
			}
		}
		for i, request := range []*pb.Request{put("k", strings.Repeat("v", 3<<20)), get(strings.Repeat("k", lane.MaxRequestBytes))} {
			if err := do(g, request).err; !errors.Is(err, pb.Error_ERROR_REQUEST_TOO_LARGE) {
				t.Errorf("request %d: %v", i, err)
			}
		}
		if moves := g.View().Moves; moves > 0 {
			t.Errorf("it moved %d times", moves)
		}
	})
}

func TestABurstOfSmallChangesCostsNoLease(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gatewayOver(16_000)
		w, stop := g.watch("set/", "set0"), r.neighbour(g)
		var want []string
		for i := range 2000 {
			want = append(want, fmt.Sprintf("%0100d", i))
			r.must(do(r.Backend, put(fmt.Sprint("set/", i), want[i])).err)
			time.Sleep(2 * ms)
		}
		r.sees(30*time.Second, w, want...)
		stop()
	})
}

func TestAFloodOfShortCallsCostsNoLease(t *testing.T) {
	value := strings.Repeat("v", 900)
	for _, request := range []*pb.Request{get("k"), put("k", value)} {
		story(t, 2, func(r *rig) {
			g := r.gatewayOver(16_000)
			r.must(do(r.Backend, put("k", value)).err)
			stop := r.neighbour(g)
			began := time.Now()
			var flood []<-chan result
			for range 300 {
				flood = append(flood, start(g, request, new(client)))
			}
			for _, outcome := range flood {
				r.must((<-outcome).err)
			}
			if stop(); time.Since(began) > 2*(path{16_000, r.roundTrip}).directly(300*(len(value)+100)) {
				t.Error("it took", time.Since(began))
			}
		})
	}
}

// The gateway asks as it does for the list of revocations: eight times a second, until it has an answer.
func TestALongReplyToTheGatewayItselfCrossesOnce(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.roundTrip = 600 * ms
		g := r.gatewayOver(16_000)
		r.must(do(r.Backend, put("list", strings.Repeat("v", 100_000))).err)
		var answered atomic.Bool
		for began := time.Now(); !answered.Load(); time.Sleep(125 * ms) {
			backend.Urgent{Backend: g}.Submit(backend.Request{Wrapped: pb.WrapRequest(get("list")), ReadOnly: true}, func(_ backend.Reply, err error) {
				answered.CompareAndSwap(false, err == nil)
			})
			if time.Since(began) > 2*(path{16_000, r.roundTrip}).directly(100_000) {
				t.Fatal("it has not come")
			}
		}
	})
}

func TestOneClientsRepliesLeaveRoomForAnothers(t *testing.T) {
	slow.Test(t)
	story(t, 1, func(r *rig) {
		g, greedy := r.gatewayOver(125_000), &client{name: "greedy"}
		r.must(errors.Join(do(r.Backend, put("large", strings.Repeat("v", 1500_000))).err, do(r.Backend, put("k", strings.Repeat("v", 100_000))).err))
		for range 120 {
			start(g, get("large"), greedy)
			time.Sleep(10 * ms)
		}
		time.Sleep(5 * time.Second)
		if r.must(do(g, get("k")).err); r.replicas[0].access.Held().Passing > 64<<20 || g.View().Moves > 0 {
			t.Errorf("the replica holds %d bytes, and the gateway has moved %d times", r.replicas[0].access.Held().Passing, g.View().Moves)
		}
	})
}

// No news comes of the client, which gives up at once and writes by another way.
func TestTheLongWriteOfAClientThatIsCutOffDoesNotUndoItsNext(t *testing.T) {
	for cut := 4 * time.Second; cut < 16*time.Second; cut += 700 * ms {
		story(t, 1, func(r *rig) {
			g, writer := r.gatewayOver(16_000), new(client)
			outcome := start(g, put("breaker", strings.Repeat("c", 200_000)), writer)
			time.Sleep(cut)
			writer.cut.Store(true)
			time.Sleep(freshEcho + 300*ms)
			r.must(do(r.Backend, put("breaker", "open")).err)
			<-outcome
			if time.Sleep(5 * time.Second); r.value("breaker") != "open" || g.Crossing() {
				t.Errorf("cut off after %v, its write applied late", cut)
			}
		})
	}
}

// A lock's renewal ends with a short read, and its holder may share a certificate with others.
func TestAShortCallDoesNotWaitForItsOwnClientsLongOnes(t *testing.T) {
	value := strings.Repeat("v", 50_000)
	for _, request := range []*pb.Request{get("k"), put("k", value)} {
		story(t, 1, func(r *rig) {
			g := r.gatewayOver(16_000)
			r.must(do(r.Backend, put("k", value)).err)
			for range 60 {
				start(g, request, new(client))
			}
			time.Sleep(2 * time.Second)
			for range 30 {
				began := time.Now()
				if r.must(do(g, get("fence")).err); time.Since(began) > time.Second {
					t.Fatal("it took", time.Since(began))
				}
			}
		})
	}
}

func TestAWatchThatIsBehindBeatsWhileChangesFillTheLink(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, value := r.gatewayOver(125_000), strings.Repeat("v", 15_000)
		for range 200 {
			r.must(do(r.Backend, put("k", value)).err)
		}
		stream := g.broker.Open(r.ctx)
		defer stream.Close()
		stream.Beat()
		r.must(stream.Create(watch.Spec{Key: []byte("k"), StartRevision: 2, Progress: true}))
		r.running.Go(func() {
			for ; r.ctx.Err() == nil; time.Sleep(150 * ms) {
				do(r.Backend, put("k", value))
			}
		})
		for first := time.Now(); time.Since(first) < 10*time.Second; {
			began := time.Now()
			_, err := stream.Next()
			if r.must(err); time.Since(began) > 600*ms {
				t.Fatal("it was silent for", time.Since(began))
			}
		}
	})
}

// The client hangs up during a cut, after which its hang-up has yet to be sent again.
func TestALongWriteDoesNotOutliveAHangUpThatACutDelays(t *testing.T) {
	for size, after := range map[int]time.Duration{200_000: 10 * time.Second, 30_000: time.Second} {
		for _, lasts := range []time.Duration{0, 500 * ms, 2200 * ms, 5 * time.Second} {
			story(t, 1, func(r *rig) {
				g, writer := r.gatewayOver(16_000), new(client)
				outcome := start(g, put("breaker", strings.Repeat("c", size)), writer)
				time.Sleep(after)
				writer.cut.Store(true)
				writer.closed.Store(true)
				r.must(do(r.Backend, put("breaker", "open")).err)
				time.Sleep(lasts)
				writer.cut.Store(false)
				err := (<-outcome).err
				if time.Sleep(5 * time.Second); r.value("breaker") != "open" || !errors.Is(err, backend.ErrRefused) {
					t.Errorf("after a cut of %v, %d bytes applied late, or were not refused: %v", lasts, size, err)
				}
			})
		}
	}
}

func TestALongWriteOutlastsACutIfItsClientWaits(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, writer := r.gatewayOver(16_000), new(client)
		outcome := start(g, put("k", strings.Repeat("v", 200_000)), writer)
		writer.cut.Store(true)
		time.Sleep(10 * time.Second)
		writer.cut.Store(false)
		r.must((<-outcome).err)
	})
}

func TestTheWriteOfAClientThatCannotBeAskedHasOnlyItsUsualTime(t *testing.T) {
	for size, applies := range map[int]bool{30_000: true, 100_000: false} {
		story(t, 1, func(r *rig) {
			err := (<-start(r.gatewayOver(16_000), put("k", strings.Repeat("v", size)), &client{mute: true})).err
			if r.value("k") != "" != applies || applies != (err == nil) || !applies && !errors.Is(err, backend.ErrRefused) {
				t.Errorf("%d bytes ended with %v", size, err)
			}
		})
	}
}

func TestAShortChangeCostsNoAcknowledgementOfItsOwn(t *testing.T) {
	story(t, 1, func(r *rig) {
		const changes = 100
		w, p, value := r.gateway().watch("k", ""), r.replicas[0], strings.Repeat("v", 100)
		time.Sleep(time.Second)
		before := p.packets.Load()
		for range changes {
			r.must(do(r.Backend, put("k", value)).err)
			time.Sleep(50 * ms)
		}
		if r.sees(time.Second, w, slices.Repeat([]string{value}, changes)...); p.packets.Load()-before > changes*3/2 {
			t.Errorf("%d changes took %d packets", changes, p.packets.Load()-before)
		}
	})
}
