package remote

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

const ms = time.Millisecond

func TestRequestsPassOverALongPath(t *testing.T) {
	for _, roundTrip := range []time.Duration{0, 10 * ms, 600 * ms} {
		story(t, 3, func(r *rig) {
			r.roundTrip = roundTrip
			g := r.gateway()
			w, used := g.watch("n", ""), g.inUse()
			var want []string
			for range 30 {
				began := time.Now()
				added := do(g, add("n"))
				if r.must(added.err); added.seal == nil || time.Since(began) > roundTrip+10*ms {
					t.Fatalf("over %v it took %v, with the seal %q", roundTrip, time.Since(began), added.seal)
				}
				want = append(want, r.value("n"))
				time.Sleep(37 * ms)
			}
			r.sees(roundTrip, w, want...)
			r.must(do(g, put("large", strings.Repeat("x", 500<<10))).err)
			if view := g.View(); r.count("n") != 30 || g.inUse() != used || (view.RoundTrip-roundTrip).Abs() > 30*ms || used.histories.Load() > 0 {
				t.Errorf("over %v it counted to %d with %d reads of history, and has %+v", roundTrip, r.count("n"), used.histories.Load(), view)
			}
			if skew := time.Until(g.Now()) - time.Hour; skew.Abs() > roundTrip+ms {
				t.Errorf("its time is %v off the group's", skew)
			}
		})
	}
}

// A lock's candidate relies on this, since a gateway may hold its write while an epoch opens.
func TestAWriteThatNamesItsEpochAppliesInNoOther(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		epoch := do(g, get("k")).Header.Epoch
		putInEpoch := func(value string) *pb.Request {
			return &pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{
				Compare: []*pb.Compare{{Key: []byte("absent"), Epoch: epoch}},
				Success: []*pb.Op{{Op: &pb.Op_Put{Put: put("k", value).GetPut()}}},
			}}}
		}
		r.must(do(g, putInEpoch("in time")).err)
		r.NewEpoch(true)
		if r.must(do(g, putInEpoch("late")).err); r.value("k") != "in time" {
			t.Errorf("the key has %q", r.value("k"))
		}
	})
}

// The network holds a write for so long that its client is told of an unknown outcome, and writes again.
func TestAHeldWriteDoesNotUndoALaterOne(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		first := g.inUse()
		first.pause(true)
		if err := do(g, put("breaker", "closed")).err; !errors.Is(err, backend.ErrUnknown) {
			t.Fatal(err)
		}
		r.must(do(r.Backend, put("breaker", "open")).err)
		first.lingers.Store(true)
		first.pause(false)
		time.Sleep(time.Second)
		if value := r.value("breaker"); value != "open" {
			t.Error("the breaker is", value)
		}
	})
}

// The gateway's end of the link is reset, while the replica's has the write in its queue and knows nothing of that.
func TestAnOutcomeIsUnknownOnlyOnceTheWriteIsStale(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		first := g.inUse()
		first.queue.shut.Store(true)
		outcome := start(g, put("breaker", "closed"), new(client))
		time.Sleep(20 * ms)
		first.up.shut.Store(true)
		first.hangUp(&first.near)
		if err := (<-outcome).err; !errors.Is(err, backend.ErrUnknown) {
			t.Fatal(err)
		}
		r.must(do(r.Backend, put("breaker", "open")).err)
		first.queue.shut.Store(false)
		time.Sleep(time.Second)
		if value := r.value("breaker"); value != "open" {
			t.Error("the breaker is", value)
		}
	})
}

// The same, but the client gives up by itself, and writes again through this gateway. A far link's permit outlasts the move.
func TestAWriteOnANewLinkWaitsForThoseOnTheOld(t *testing.T) {
	for roundTrip, held := range map[time.Duration]time.Duration{10 * ms: 300 * ms, 600 * ms: 150 * ms} {
		story(t, 2, func(r *rig) {
			r.roundTrip = roundTrip
			g, hasty := r.gateway(), new(client)
			time.Sleep(2 * time.Second)
			first := g.inUse()
			first.queue.shut.Store(true)
			start(g, put("breaker", "closed"), hasty)
			time.Sleep(roundTrip/2 + 15*ms)
			r.roundTrip = 10 * ms
			first.up.shut.Store(true)
			first.hangUp(&first.near)
			hasty.gone.Store(true)
			time.Sleep(ms)
			time.AfterFunc(held, func() { first.queue.shut.Store(false) })
			r.must(do(g, put("breaker", "open")).err)
			time.Sleep(time.Second)
			if value := r.value("breaker"); value != "open" {
				t.Error("the breaker is", value)
			}
		})
	}
}

// The first write is still on a slow way, and its permit good, when a quick way opens.
func TestAWriteOnAQuickLinkDoesNotOvertakeOneOnASlow(t *testing.T) {
	story(t, 2, func(r *rig) {
		r.roundTrip = 600 * ms
		g, hasty := r.gateway(), new(client)
		time.Sleep(2 * time.Second)
		first := g.inUse()
		first.lingers.Store(true)
		start(g, put("breaker", "closed"), hasty)
		time.Sleep(15 * ms)
		r.roundTrip = 10 * ms
		first.dead.Store(true)
		for _, p := range r.replicas { // since the warm link is slow too
			p.hangUp(&p.near)
		}
		hasty.gone.Store(true)
		time.Sleep(ms)
		r.must(do(g, put("breaker", "open")).err)
		time.Sleep(time.Second)
		if value := r.value("breaker"); value != "open" {
			t.Error("the breaker is", value)
		}
	})
}

func TestAWriteWhoseClientHasLeftIsWithdrawn(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, hasty := r.gateway(), new(client)
		g.inUse().queue.shut.Store(true)
		outcome := start(g, add("n"), hasty)
		time.Sleep(150 * ms)
		hasty.gone.Store(true)
		time.Sleep(50 * ms)
		g.inUse().queue.shut.Store(false)
		if err := (<-outcome).err; !errors.Is(err, backend.ErrRefused) || r.count("n") != 0 {
			t.Errorf("it ended with %v, and counts %d", err, r.count("n"))
		}
	})
}

// On a slow link a permit has some slack, in which only the withdrawal stops the write.
func TestAWriteIsWithdrawnBeforeItsPermitLapses(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.roundTrip = 600 * ms
		g, hasty := r.gateway(), new(client)
		time.Sleep(2 * time.Second)
		g.inUse().queue.shut.Store(true)
		outcome := start(g, add("n"), hasty)
		time.Sleep(15 * ms)
		hasty.gone.Store(true)
		time.Sleep(r.roundTrip/2 + 80*ms)
		g.inUse().queue.shut.Store(false)
		if err := (<-outcome).err; !errors.Is(err, backend.ErrRefused) || r.count("n") != 0 {
			t.Errorf("it ended with %v, and counts %d", err, r.count("n"))
		}
	})
}

// The link holds a write and the news of its client, for less time than makes the gateway leave it.
func TestAWriteDoesNotStartOnOldNewsOfItsClient(t *testing.T) {
	for name, c := range map[string]struct{ deadline, hangsUp, held, later time.Duration }{
		"that hangs up":   {hangsUp: 10 * ms, held: 70 * ms},
		"with a deadline": {deadline: 20 * ms, held: 21 * ms},
		// Otherwise the link's word of each second may be ahead of the write, and hold it up until any permit has lapsed.
		"with a deadline, on a quiet link": {deadline: 20 * ms, held: 21 * ms, later: 437 * ms},
	} {
		story(t, 1, func(r *rig) {
			g, hasty := r.gateway(), new(client)
			time.Sleep(2*time.Second + c.later)
			p := g.inUse()
			p.up.shut.Store(true)
			if p.lingers.Store(true); c.deadline > 0 {
				hasty.deadline = time.Now().Add(c.deadline)
			} else {
				time.AfterFunc(c.hangsUp, func() { hasty.gone.Store(true) })
			}
			outcome := start(g, put("breaker", "closed"), hasty)
			time.Sleep(c.held)
			r.must(do(r.Backend, put("breaker", "open")).err)
			p.up.shut.Store(false)
			if err := (<-outcome).err; !errors.Is(err, backend.ErrRefused) || r.value("breaker") != "open" {
				t.Errorf("for a client %s it ended with %v, and the breaker is %s", name, err, r.value("breaker"))
			}
		})
	}
}

func TestAWriteKeepsItsPlaceWhileItsClientWaits(t *testing.T) {
	for _, roundTrip := range []time.Duration{10 * ms, 600 * ms} {
		story(t, 1, func(r *rig) {
			r.roundTrip = roundTrip
			g := r.gateway()
			g.inUse().queue.shut.Store(true)
			outcome := start(g, add("n"), new(client))
			time.Sleep(2 * time.Second)
			g.inUse().queue.shut.Store(false)
			time.Sleep(10 * ms)
			if count := r.count("n"); count != 1 {
				t.Errorf("over %v it counts %d", roundTrip, count)
			}
			r.must((<-outcome).err)
		})
	}
}

func TestAWriteThatWaitedOutAnOutageIsSentOnlyIfItsClientStillWaits(t *testing.T) {
	story(t, 1, func(r *rig) {
		g, hasty := r.gateway(), new(client)
		r.SetReady(errors.New("there is no leader"))
		time.Sleep(200 * ms)
		abandoned, awaited := start(g, add("abandoned"), hasty), start(g, add("awaited"), new(client))
		time.Sleep(2 * time.Second)
		hasty.gone.Store(true)
		r.SetReady(nil)
		r.must((<-awaited).err)
		if err := (<-abandoned).err; !errors.Is(err, backend.ErrRefused) || r.count("abandoned") != 0 || r.count("awaited") != 1 {
			t.Errorf("it ended with %v; the counts are %d and %d", err, r.count("abandoned"), r.count("awaited"))
		}
	})
}

func TestOnlyReadsAndRenewalsAreSentAgainAfterAnUnknownOutcome(t *testing.T) {
	faults := map[string]func(*replica){
		"forgets": func(p *replica) {
			p.forgets.Store(true)
			time.AfterFunc(100*ms, func() { p.forgets.Store(false) })
		},
		"dies": func(p *replica) {
			p.down.shut.Store(true)
			time.AfterFunc(100*ms, p.kill)
		},
		"falls silent": func(p *replica) { p.down.shut.Store(true) },
	}
	for name, fault := range faults {
		story(t, 2, func(r *rig) {
			g := r.gateway()
			lease := do(g, &pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Ttl: 60}}}).GetLeaseGrant().GetId()
			fault(g.inUse())
			began := time.Now()
			write, read := start(g, add("n"), new(client)), start(g, get("n"), new(client))
			r.must(do(g, &pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: lease}}}).err)
			r.must((<-read).err)
			if err := (<-write).err; !errors.Is(err, backend.ErrUnknown) || time.Since(began) > 750*ms {
				t.Errorf("a replica that %s: the write ended with %v after %v", name, err, time.Since(began))
			}
			time.Sleep(time.Second)
			renewals := r.replicas[0].renewals.Load() + r.replicas[1].renewals.Load()
			time.Sleep(time.Minute)
			if later := r.replicas[0].renewals.Load() + r.replicas[1].renewals.Load(); r.count("n") != 1 || later != renewals {
				t.Errorf("a replica that %s: the count is %d, and %d renewals were made up", name, r.count("n"), later-renewals)
			}
		})
	}
}

func TestAFlippedFlagDoesNotRepeatAWrite(t *testing.T) {
	story(t, 1, func(r *rig) {
		g := r.gateway()
		g.inUse().forgets.Store(true)
		done := make(chan error)
		g.Submit(backend.Request{Wrapped: pb.WrapRequest(add("n")), Renewal: true}, func(_ backend.Reply, err error) { done <- err })
		if err := <-done; !errors.Is(err, backend.ErrUnknown) || r.count("n") != 1 {
			t.Errorf("it ended with %v, and counts %d", err, r.count("n"))
		}
	})
}

func TestARefusalCountsOnlyForItsOwnRequest(t *testing.T) {
	refusal := &pb.Outcome{Id: idStep, Fate: pb.Fate_FATE_UNKNOWN}
	own, other := pb.WrapRequest(add("n")), pb.WrapRequest(add("m"))
	check := refusal.CheckFor(own)
	if check == refusal.CheckFor(other) {
		t.Error("it fits another request")
	}
	if refusal.Fate = pb.Fate_FATE_AGAIN; check == refusal.CheckFor(own) {
		t.Error("it fits another fate")
	}
}

func TestAnOverloadReachesTheClientAndOtherRefusalsDoNot(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		p := g.inUse()
		for reason := range pb.Refusals {
			if reason == backend.ErrTimedOut || reason == backend.ErrStopping { // which the gateway tries again
				continue
			}
			for _, refusal := range []error{reason, backend.Refuse(reason, errors.New("in other words"))} {
				p.refusal.Store(&refusal)
				err := do(g, add("n")).err
				if got, refused := backend.ReasonOf(err); !refused || got != reason || err.Error() != refusal.Error() {
					t.Errorf("%s became %s: %v", reason.Label(), got.Label(), err)
				}
			}
		}
		p.refusal.Store(nil)
		p.trouble.Store(new(errors.New("isolated")))
		if r.must(do(g, add("n")).err); r.count("n") != 1 || g.inUse() == p {
			t.Errorf("it counts %d", r.count("n"))
		}
	})
}

func TestALongOutageRefusesAtOnceAndSaysWhy(t *testing.T) {
	story(t, 2, func(r *rig) {
		g := r.gateway()
		r.replicas[0].kill()
		r.replicas[1].kill()
		if err := do(g, add("n")).err; err == nil {
			t.Fatal("it was served")
		}
		time.Sleep(4 * time.Second)
		began := time.Now()
		if err := do(g, add("n")).err; !errors.Is(err, backend.ErrRefused) || !strings.Contains(err.Error(), "r2:2379: connection refused") || time.Since(began) > 0 {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
	})
}

func TestSealsAreJudgedAndPresentedByAReplica(t *testing.T) {
	story(t, 2, func(r *rig) {
		g, shown := r.gateway(), [][]byte{[]byte("an earlier seal")}
		for kinship, passes := range map[backend.Kinship]bool{backend.Follows: true, backend.WentBack: false} {
			g.inUse().kinship.Store(int32(kinship))
			if err := g.Judge(r.ctx, shown, 0, []byte("a later seal")); (err == nil) != passes {
				t.Errorf("with the kinship %v: %v", kinship, err)
			}
		}
		g.Present([]byte("proof"))
		r.within(time.Second, "all are presented", func() bool { return len(r.Presented()) == 3 })
		r.replicas[0].pause(true)
		r.replicas[1].pause(true)
		if g.Judge(r.ctx, shown, 0, []byte("a later seal")) == nil {
			t.Error("a seal passed that no replica has seen")
		}
	})
}

func TestANewLinkServesNothingOfAGroupThatWentBack(t *testing.T) {
	story(t, 1, func(r *rig) {
		r.addOthers("n") // so that the watch stays
		g, p := r.gateway(), r.replicas[0]
		w, written := g.watch("n", ""), do(g, put("breaker", "open"))
		p.kill()
		p.kinship.Store(int32(backend.WentBack))
		p.dead.Store(false)
		time.Sleep(time.Second)
		r.must(do(r.Backend, add("n")).err)
		if read := do(g, get("breaker")); read.err == nil || !slices.ContainsFunc(r.Presented(), func(seal []byte) bool { return bytes.Equal(seal, written.seal) }) {
			t.Errorf("it has read %v, and presented %q", read.Response, r.Presented())
		}
		r.sees(0, w)
		p.kinship.Store(int32(backend.Unrelated)) // as in the epoch that the seal causes
		r.sees(3*time.Second, w, "1")
	})
}
