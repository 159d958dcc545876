package kv

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const contestTTL = 4 * time.Second

// A contest is a history of one lock, whose group loses writes.
type contest struct {
	rig
	*rand.Rand
	now time.Duration
	// saved is the state that the next loss goes back to.
	saved      rig
	contenders []*contender
	// token is the highest that has won.
	token    int64
	verdicts map[pb.Verdict]int
}

// A contender is what a client believes.
type contender struct {
	claimant pb.Claimant
	lease    int64
	// waitsBy is the token of the place of its call, and holdsBy that of its hold.
	waitsBy, holdsBy int64
	key              []byte
	// It is sure of its lease until then, and sends nothing before the other time.
	sureUntil, silentUntil time.Duration
}

func newContest(t *testing.T, seed uint64) *contest {
	c := &contest{rig: newRig(t, Limits{Members: protocol.Founding(1)}), Rand: rand.New(rand.NewPCG(seed, 0)), verdicts: map[pb.Verdict]int{}}
	c.saved = c.reload(func() bool { return false })
	return c
}

func (c *contest) pass(duration time.Duration) {
	const tick = 100 * time.Millisecond
	for end := c.now + duration; c.now < end; c.now += tick {
		if data := append(c.Tick(tick), c.Claim()...); len(data) > 0 {
			c.Apply([]Batch{{Data: data}}, 0)
		}
	}
}

// lose opens an epoch, on an earlier state or on the same.
func (c *contest) lose(goesBack bool) {
	reset := Reset{Epoch: c.Epoch() + 1, Index: c.Index() + 1000, Horizon: horizon, Lossy: true, RollCall: c.IntN(2) == 0, Rules: format.Current}
	if goesBack {
		c.rig = c.saved
	}
	reset.Kept = c.Index()
	c.Reset(reset)
	c.saved = c.reload(func() bool { return false })
}

func (c *contest) holds(p *contender) bool { return p.holdsBy != 0 && c.now < p.sureUntil }

// renew finds out whether the holder's key is there, but not whether it is first.
func (c *contest) renew(p *contender) {
	if !c.holds(p) {
		p.holdsBy = 0
	}
	if c.do(&pb.LeaseRenewRequest{Id: p.lease}).Err() != nil {
		*p = contender{claimant: p.claimant, lease: c.must(grant(0, int64(contestTTL/time.Second))).GetLeaseGrant().Id}
	} else if p.holdsBy != 0 && len(c.must(get(string(p.key), "")).GetRange().Kvs) == 0 {
		p.holdsBy = 0
	}
	p.sureUntil = c.now + contestTTL
}

func (c *contest) request(p *contender, step pb.AcquireStep) *pb.AcquireRequest {
	r := &pb.AcquireRequest{Name: text("x"), Lease: p.lease, Token: p.waitsBy, Claimant: p.claimant, Step: step}
	if p.waitsBy != 0 && p.claimant >= pb.Claimant_CLAIMANT_MUTEX {
		r.Claimant = pb.Claimant_CLAIMANT_WAITER
	}
	return r
}

// ask takes a step. One answer in five is lost.
func (c *contest) ask(p *contender) {
	place := c.do(c.request(p, pb.AcquireStep_ACQUIRE_STEP_ASK)).GetAcquire()
	if c.verdicts[place.GetVerdict()]++; c.IntN(5) == 0 {
		p.waitsBy *= c.Int64N(2)
		return
	}
	switch p.waitsBy = 0; place.GetVerdict() {
	case pb.Verdict_VERDICT_HELD:
		if place.Token != p.holdsBy && place.Token < c.token {
			c.t.Fatalf("token %d wins after %d", place.Token, c.token)
		}
		p.holdsBy, p.key, c.token = place.Token, place.Key, place.Token
	case pb.Verdict_VERDICT_REFUSED:
		heard := c.request(p, pb.AcquireStep_ACQUIRE_STEP_HEARD)
		p.holdsBy, heard.Loss = 0, place.Loss
		c.must(heard)
	case pb.Verdict_VERDICT_GONE:
		p.holdsBy = 0
	default:
		if p.holdsBy == 0 { // a holder's call only waits
			p.waitsBy = place.Token
		}
	}
}

func (c *contest) act(p *contender) {
	switch c.renew(p); {
	case c.IntN(40) == 0:
		p.silentUntil = c.now + time.Duration(c.Int64N(int64(2*contestTTL)))
	case p.holdsBy != 0 && c.IntN(4) == 0:
		p.holdsBy = 0
		c.must(del(string(p.key), ""))
	case p.holdsBy == 0 && c.IntN(30) == 0:
		c.must(c.request(p, pb.AcquireStep_ACQUIRE_STEP_LEAVE))
		p.waitsBy = 0
	case p.holdsBy == 0 || c.IntN(3) == 0:
		c.ask(p)
	}
}

// check allows one other key to be named beside the holder: one that had won, and which a loss has brought back.
func (c *contest) check(won map[int64]bool) {
	named := c.must(&pb.LeaderRequest{Name: text("x")}).GetLeader().First
	var holder *contender
	for _, p := range c.contenders {
		if !c.holds(p) {
			continue
		} else if holder != nil {
			c.t.Fatalf("at %v tokens %d and %d both hold the lock", c.now, holder.holdsBy, p.holdsBy)
		}
		holder = p
		isThere := len(c.must(get(string(p.key), "")).GetRange().Kvs) > 0
		switch first := c.must(pb.QueueFront(text("x"))).GetRange().Kvs; {
		case named != nil && named.CreateRevision != p.holdsBy && !won[named.CreateRevision]:
			c.t.Fatalf("at %v token %d holds the lock, and %v is named", c.now, p.holdsBy, named)
		case named == nil && isThere && first[0].CreateRevision == p.holdsBy && p.holdsBy > c.epochs.lastLoss():
			c.t.Fatalf("at %v token %d holds the lock, and nobody is named", c.now, p.holdsBy)
		}
	}
}

func TestALockHasOneHolderAndRisingTokensThroughLosses(t *testing.T) {
	verdicts := map[pb.Verdict]int{}
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, won := newContest(t, seed), map[int64]bool{}
			c.verdicts = verdicts
			for range 5 {
				c.contenders = append(c.contenders, &contender{claimant: pb.Claimant(c.IntN(5))})
			}
			for range 1500 {
				switch p, roll := c.contenders[c.IntN(5)], c.IntN(300); {
				case roll < 2:
					c.lose(roll == 0)
				case roll < 10:
					c.saved = c.reload(func() bool { return false })
				case roll < 100:
					c.pass(200 * time.Millisecond)
				case c.now >= p.silentUntil:
					c.act(p)
				}
				for _, first := range c.must(pb.QueueFront(text("x"))).GetRange().Kvs {
					won[first.CreateRevision] = won[first.CreateRevision] || c.parts.keys.noteOf(first.Key, first.Lease).state == heldNote
				}
				c.check(won)
			}
		})
	}
	for verdict := range pb.Verdict_VERDICT_PLAIN + 1 {
		if verdicts[verdict] < 100 {
			t.Errorf("only %d steps gave %v", verdicts[verdict], verdict)
		}
	}
}

func TestTicketsKeepTheOrderOfThoseWhoStillWait(t *testing.T) {
	c := newContest(t, 0)
	c.lose(false)
	ask := func(lease int64, claimant pb.Claimant) pb.Verdict {
		return c.must(&pb.AcquireRequest{Name: text("x"), Lease: lease, Claimant: claimant, GraceMillis: 4000}).GetAcquire().Verdict
	}
	const poller, lock, early = pb.Claimant_CLAIMANT_POLLER, pb.Claimant_CLAIMANT_LOCK, pb.Verdict_VERDICT_EARLY
	for lease, claimant := range []pb.Claimant{lock, poller, poller, poller, poller} {
		c.must(grant(int64(lease+1), 3600))
		ask(int64(lease+1), claimant)
	}
	c.must(&pb.LeaseRevokeRequest{Id: 2})
	if c.pass(6 * time.Second); ask(3, poller) != early {
		t.Error("a call that may still wait was overtaken")
	}
	if c.pass(6 * time.Second); ask(5, poller) != early || ask(4, poller) != early || ask(3, poller) != pb.Verdict_VERDICT_HELD || ask(5, poller) != early {
		t.Error("those who poll did not keep their order, or a ticket outlived its call or its lease")
	}
	if ask(4, poller) != pb.Verdict_VERDICT_BEHIND || ask(5, poller) != pb.Verdict_VERDICT_BEHIND || c.rows(tickets) != 1 {
		t.Error("they did not join the queue, or their line is left")
	}
}

func TestTicketsAreBoundedAndEndWithTheNextLoss(t *testing.T) {
	c := newContest(t, 0)
	c.lose(false)
	r := &pb.AcquireRequest{Name: text("x")}
	for r.Lease = 1; r.Lease < 2*maxLine; r.Lease++ {
		c.must(grant(r.Lease, 60), r)
	}
	if line := c.tickets.load(&claim{AcquireRequest: r}); len(line.tickets) != maxLine {
		t.Error("the line has", len(line.tickets))
	}
	if c.lose(false); c.rows(tickets) != 0 {
		t.Error("tickets outlive a loss")
	}
}

func TestAReleaseEndsOnlyAHoldThatItsLineTookBefore(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(grant(1, 60), leased("plain/1", 1))
	take := func(line uint64, call int64) {
		r.must(&pb.AcquireRequest{Name: text("x"), Lease: 1, Claimant: pb.Claimant_CLAIMANT_MUTEX, Take: &pb.Take{Line: line, Call: call}})
	}
	ends := func(key string, line uint64, call int64) bool {
		return r.must(&pb.ReleaseRequest{Key: text(key), Take: &pb.Take{Line: line, Call: call}}).GetRelease().GetDeletion().GetDeleted() == 1
	}
	if take(7, 5); ends("x/1", 8, 6) || ends("x/1", 7, 4) {
		t.Error("another line, or an earlier call, has ended the hold")
	}
	if take(8, 1); ends("x/1", 7, 6) || !ends("x/1", 8, 2) || !ends("plain/1", 9, 0) {
		t.Error("a hold that was taken up is not its new line's, or a plain key is spared")
	}
}

func BenchmarkAStepOfTheLastWaiter(b *testing.B) {
	for _, waiters := range []int64{10, 10_000} {
		b.Run(fmt.Sprint(waiters), func(b *testing.B) {
			r, ask := newRigWithChunks(b, Limits{}, 4096), &pb.AcquireRequest{Name: text("x")}
			for range waiters {
				ask.Lease++
				r.must(grant(ask.Lease, 60), leased(string(ask.Key()), ask.Lease))
			}
			for b.Loop() {
				r.must(ask)
			}
		})
	}
}

func TestAnExportShowsALocksWritesAsPlainOnes(t *testing.T) {
	r, take := newRig(t, Limits{}), &pb.AcquireRequest{Name: text("x"), Lease: 1, Value: text("v")}
	r.must(grant(1, 60))
	var refused []bool
	r.OnWrite = func(is bool) { refused = append(refused, is) }
	batch := batchOf(take, take, &pb.ReleaseRequest{Key: text("x/1")}, &pb.ReleaseRequest{Key: text("x/1"), Take: &pb.Take{Call: 1}})
	r.Apply([]Batch{batch}, 0)
	writes := slices.Collect(Writes(batch.Data))
	put, deletion := AsPlainWrite(writes[0]).GetPut(), AsPlainWrite(writes[3]).GetDeleteRange()
	if !slices.Equal(refused, []bool{false, true, true, false}) || string(put.GetKey()) != "x/1" || string(put.GetValue()) != "v" || string(deletion.GetKey()) != "x/1" {
		t.Error(refused, put, deletion)
	}
}

func TestACampaignMovesItsKeyWithItsNewValueInOnePut(t *testing.T) {
	c, r := newContest(t, 0), &pb.AcquireRequest{Name: text("x"), Lease: 1, Claimant: pb.Claimant_CLAIMANT_CAMPAIGN}
	c.must(grant(1, 60), r)
	c.lose(false)
	c.must(&pb.AcquireRequest{Name: r.Name, Lease: 1, Step: pb.AcquireStep_ACQUIRE_STEP_HEARD, Loss: c.epochs.lastLoss()})
	r.Value = text("new")
	if moved := c.must(r, get("x/1", "")).GetRange().Kvs[0]; moved.Version != 1 || string(moved.Value) != "new" {
		t.Error(moved)
	}
}
