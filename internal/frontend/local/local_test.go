package local

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/admission"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/replica/pace"
)

// host is a replica that only notes what it is given.
type host struct {
	view       consensus.View
	backlogged protocol.Seats
	cold       bool
	parked     []func(error)
	posted     []any
	forwarded  [protocol.MaxSeats][][]byte
}

func (h *host) View() *consensus.View      { return &h.view }
func (h *host) Post(mail any)              { h.posted = append(h.posted, mail) }
func (h *host) Offer(mail protocol.Event)  { h.Post(mail) }
func (h *host) Backlogged() protocol.Seats { return h.backlogged }
func (h *host) Queued() time.Duration      { return 0 }
func (h *host) Admits([]byte) bool         { return !h.cold }
func (h *host) Wake()                      {}

func (h *host) Park(_ []byte, resume func(error)) { h.parked = append(h.parked, resume) }

func (h *host) SendForward(to protocol.Seat, frame []byte) bool {
	h.forwarded[to] = append(h.forwarded[to], frame)
	return true
}

// newBackend is for the first of so many seats.
func newBackend(seats int) (*Backend, *host) {
	h, c := &host{view: consensus.View{State: consensus.StateServing, Accepting: true}}, new(config.Config)
	c.Replicas = slices.Grow(c.Replicas, seats)[:seats]
	return New(h, c, access.New(access.Config{}), nil), h
}

func TestLargeWritesWaitForTheLinksAndHoldUpNoOther(t *testing.T) {
	for backlogged, waits := range map[protocol.Seats]bool{0: false, 0b01100: false, 0b11100: true, 0b00010: true} {
		f, h := newBackend(5)
		h.view.Willing, h.view.Leader, h.backlogged = 0b11111, protocol.Ballot{Round: 1, Seat: 1}, backlogged
		var fate error
		f.Submit(backend.Request{Wrapped: make([]byte, 1<<20)}, func(_ backend.Reply, err error) { fate = err })
		f.Submit(backend.Request{Renewal: true}, func(backend.Reply, error) {})
		now := time.Now()
		mail, more := f.Cut(nil, &h.view, now)
		if more != waits || (len(mail) == 1) != waits || len(mail[0].(protocol.Submit).Data) > 16<<10 {
			t.Fatalf("with %v backlogged, %d batches leave", backlogged, len(mail))
		}
		if f.Expire(now.Add(1500 * time.Millisecond)); fate != nil {
			t.Errorf("with %v backlogged it ends early: %v", backlogged, fate)
		}
		if f.Expire(now.Add(3*time.Second + time.Millisecond)); errors.Is(fate, backend.ErrLinksFull) != waits {
			t.Errorf("with %v backlogged it ends with %v", backlogged, fate)
		}
	}
}

// Four laggards forward more batches than a replica cuts itself.
func TestForwardedWritesDoNotShutOutAReplicasOwn(t *testing.T) {
	for own, want := range map[int]int{pace.PendingWrites - 1: 1, pace.PendingWrites: 0} {
		f, h := newBackend(3)
		for ticket := range protocol.Nonce(2 * pace.PendingWrites) {
			f.OnForward(1, append(forwardFrame(forwardWrites, ticket+1), "request"...))
		}
		h.view.Pending = len(h.posted) + own
		f.Submit(backend.Request{Renewal: true}, nil)
		if mail, _ := f.Cut(nil, &h.view, time.Now()); len(mail) != want {
			t.Errorf("beside %d batches of its own, %d leave", own, len(mail))
		}
	}
}

func TestClientsAreKeptOnlyWhileNoOtherReplicaIsBetterOff(t *testing.T) {
	for name, c := range map[string]struct {
		view consensus.View
		kept bool
	}{
		"a bare majority elects":  {consensus.View{State: consensus.StateElecting, Absent: 0b11000}, true},
		"it has just elected":     {consensus.View{State: consensus.StateCatchingUp, Absent: 0b11000, Led: 0b00011}, true},
		"the others are led":      {consensus.View{State: consensus.StateElecting, Led: 0b11100}, false},
		"it is cut off":           {consensus.View{State: consensus.StateIsolated, Absent: 0b11100}, false},
		"it is in doubt":          {consensus.View{State: consensus.StateDoubt, Absent: 0b10000}, false},
		"too many disks are full": {consensus.View{State: consensus.StateElecting, Absent: 0b10000, Stalled: 0b00110}, false},
	} {
		f, h := newBackend(5)
		if h.view = c.view; (f.Grace() > 0) != c.kept {
			t.Errorf("%s: the grace is %v", name, f.Grace())
		}
	}
}

func TestFullDisksAreNamedInTheRefusal(t *testing.T) {
	for stalled, refused := range map[protocol.Seats]bool{0b010: false, 0b110: true} {
		f, h := newBackend(3)
		h.view = consensus.View{State: consensus.StateElecting, Stalled: stalled}
		var err error
		f.Submit(backend.Request{}, func(_ backend.Reply, refusal error) { err = refusal })
		if errors.Is(err, backend.ErrRefused) != refused || refused && !strings.Contains(err.Error(), "disks of {r2 r3} are full") {
			t.Errorf("%v: %v", stalled, err)
		}
	}
}

func TestForwardedBatchGetsItsRepliesOrItsFate(t *testing.T) {
	for _, c := range []struct {
		readOnly bool
		end      func(*Backend, protocol.Nonce)
		want     error
	}{
		{false, func(f *Backend, ticket protocol.Nonce) {
			f.Answer(&protocol.Answer{Result: protocol.NewResult(ticket, protocol.AppliedState{}, [][]byte{[]byte("reply")})})
		}, nil},
		{false, func(f *Backend, ticket protocol.Nonce) { f.Fail(protocol.Failure{Ticket: ticket, Refused: true}) }, backend.ErrRefused},
		{false, func(f *Backend, ticket protocol.Nonce) { f.Fail(protocol.Failure{Ticket: ticket}) }, backend.ErrUnknown},
		{false, func(f *Backend, _ protocol.Nonce) { f.Close() }, backend.ErrUnknown},
		{true, func(f *Backend, ticket protocol.Nonce) { f.Fail(protocol.Failure{Ticket: ticket}) }, backend.ErrRefused},
	} {
		origin, repairing := newBackend(3)
		other, whole := newBackend(3)
		repairing.view = consensus.View{State: consensus.StateRepairing, Willing: 0b010, Ahead: 0b010}
		reply, got := backend.Reply{}, errors.New("no answer")
		origin.Submit(backend.Request{Wrapped: []byte("request"), ReadOnly: c.readOnly}, func(r backend.Reply, err error) { reply, got = r, err })
		origin.Cut(nil, &repairing.view, time.Now())
		other.OnForward(2, repairing.forwarded[1][0])
		submit := whole.posted[0].(protocol.Submit)
		c.end(other, submit.Ticket)
		origin.OnForward(1, whole.forwarded[2][0])
		if submit.ReadOnly != c.readOnly || !errors.Is(got, c.want) || got == nil && (string(reply.Wrapped) != "reply" || !reply.Repairing) {
			t.Errorf("%+v ends with %+v and %v, not %v", submit, reply, got, c.want)
		}
	}
}

var earlierSeal = protocol.Seal{AppliedState: protocol.AppliedState{Point: protocol.Point{Ballot: protocol.Ballot{Round: 1}}, Index: 7}}

// readWithProof returns the backend that is to run a read behind earlierSeal. Its replica is still in that seal's ballot.
func readWithProof(forwards bool) (*Backend, *host) {
	origin, h := newBackend(3)
	h.view.Confirmed = earlierSeal.AppliedState
	origin.Submit(backend.Request{ReadOnly: true, Proof: protocol.Encode(nil, &earlierSeal)}, nil)
	if !forwards {
		return origin, h
	}
	other, peer := newBackend(3)
	peer.view, h.view = h.view, consensus.View{State: consensus.StateRepairing, Willing: 0b010, Ahead: 0b010}
	origin.Cut(nil, &h.view, time.Now())
	for _, frame := range h.forwarded[1] {
		other.OnForward(0, frame)
	}
	return other, peer
}

// What is posted can be crowded out, and a node that is behind can forget a seal.
func TestAProofReachesTheNodeThatRunsItsReadFirst(t *testing.T) {
	for _, forwards := range []bool{false, true} {
		b, h := readWithProof(forwards)
		if mail, _ := b.Cut(nil, &h.view, time.Now()); len(mail)+len(h.posted) > 0 {
			t.Errorf("forwards: %v, and a node that cannot judge the seal yet gets %+v and %+v", forwards, mail, h.posted)
		}
		h.view.Confirmed.Ballot.Round++
		if mail, _ := b.Cut(nil, &h.view, time.Now()); len(mail) != 2 || mail[0] != (protocol.Presented{Seal: earlierSeal}) {
			t.Errorf("forwards: %v, and the node gets %+v", forwards, mail)
		}
	}
}

func TestAReadWithAProofIsRefusedByAPeerThatHasStoppedAccepting(t *testing.T) {
	b, h := readWithProof(true)
	mail, _ := b.Cut(nil, &consensus.View{State: consensus.StateRepairing}, time.Now())
	if len(mail) > 0 || len(h.posted) != 1 || !h.posted[0].(protocol.Failure).Refused {
		t.Errorf("the node gets %+v, and %+v is posted", mail, h.posted)
	}
}

// Each seal and the reads are frames of their own, and a connection can break between any two.
func TestAForwardedReadIsRefusedIfAProofWasLost(t *testing.T) {
	const proofs = 2
	for lost := range 1 << (2 * (proofs + 1)) { // a bit for each frame of two batches
		origin, h := newBackend(3)
		h.view = consensus.View{State: consensus.StateRepairing, Willing: 0b010, Ahead: 0b010}
		var fates [2]error
		for i := range fates {
			for range proofs {
				origin.Submit(backend.Request{ReadOnly: true, Proof: protocol.Encode(nil, &earlierSeal)}, func(_ backend.Reply, err error) { fates[i] = err })
			}
			origin.Cut(nil, &h.view, time.Now())
		}
		b, peer := newBackend(3)
		peer.view.Confirmed.Ballot.Round = earlierSeal.Ballot.Round + 1
		for i := range fates {
			missing := lost >> (i * (proofs + 1)) % (1 << (proofs + 1))
			for j, frame := range h.forwarded[1][i*(proofs+1):][:proofs+1] {
				if missing>>j%2 == 0 {
					b.OnForward(0, frame)
				}
			}
			for _, frame := range peer.forwarded[0] {
				origin.OnForward(1, frame)
			}
			mail, _ := b.Cut(peer.posted, &peer.view, time.Now())
			runs, refused := missing == 0, missing != 0 && missing < 1<<proofs
			if runs && len(mail) != proofs+1 || !runs && len(mail) > 0 || errors.Is(fates[i], backend.ErrRefused) != refused {
				t.Fatalf("without the frames %06b, batch %d ends with %v, and the node gets %+v", lost, i, fates[i], mail)
			}
		}
	}
}

func TestOnlySoundSealsOfOneEpochAreCompared(t *testing.T) {
	b, _ := newBackend(3)
	seal := func(epoch, round, position uint64, signers protocol.Seat) []byte {
		var s protocol.Seal
		s.Epoch, s.Ballot, s.Position = epoch, protocol.Ballot{Era: epoch, Round: round}, position
		for seat := range signers {
			protocol.NewSigner(b.config.Secret[:], 3, seat).Confirm(&s)
		}
		return protocol.Encode(nil, &s)
	}
	later := seal(2, 5, 50, 2)
	for i, c := range []struct {
		shown []byte
		want  backend.Kinship
	}{
		{later, backend.Follows},
		{seal(2, 5, 49, 2), backend.Follows},
		{seal(2, 5, 51, 2), backend.WentBack},
		{seal(2, 6, 10, 2), backend.WentBack},
		{seal(2, 4, 10, 2), backend.LogDecides},
		{seal(2, 6, 10, 1), backend.Unrelated},
		{seal(1, 6, 10, 2), backend.Unrelated},
		{later[:9], backend.Unrelated},
	} {
		if got := b.Compare(c.shown, later); got != c.want {
			t.Errorf("case %d gives %v", i, got)
		}
	}
}

func TestCopyOfAForwardedWriteIsDroppedWhetherItWasTakenOrRefused(t *testing.T) {
	b, host := newBackend(3)
	send := func(ticket protocol.Nonce) {
		b.OnForward(2, append(forwardFrame(forwardWrites, ticket), "request"...))
	}
	for ticket := range protocol.Nonce(maxPending + 1) {
		send(ticket)
		send(ticket)
	}
	for _, mail := range host.posted {
		b.Fail(protocol.Failure{Ticket: mail.(protocol.Submit).Ticket})
	}
	send(maxPending - 1)
	send(maxPending) // it had found no room
	if len(host.posted) != maxPending || len(host.forwarded[2]) != maxPending+1 {
		t.Errorf("%d were submitted, and %d answered", len(host.posted), len(host.forwarded[2]))
	}
}

func TestForwardedBatchesAreSpreadOverTheWilling(t *testing.T) {
	const each = 400
	f, h := newBackend(9)
	h.view = consensus.View{State: consensus.StateRepairing, Willing: 0b111110000, Leader: protocol.Ballot{Round: 1, Seat: 4}}
	for range 5 * each {
		f.Submit(backend.Request{}, func(backend.Reply, error) {})
		f.Cut(nil, &h.view, time.Now())
	}
	for seat, frames := range h.forwarded {
		if willing := h.view.Willing.Has(protocol.Seat(seat)); willing != (len(frames) > each/2) || len(frames) > each*3/2 {
			t.Errorf("r%d gets %d", seat+1, len(frames))
		}
	}
}

func TestStartingReplicaForwardsOnlyOnceItSaysThatItIsReady(t *testing.T) {
	leader := protocol.Ballot{Round: 1, Seat: 1}
	for _, early := range []consensus.View{
		{State: consensus.StateStarting, Willing: 0b010, Led: 0b010},
		{State: consensus.StateCatchingUp, Willing: 0b010, Led: 0b010, Leader: leader},
	} {
		f, h := newBackend(3)
		f.Submit(backend.Request{Wrapped: []byte("put")}, func(backend.Reply, error) {})
		later := early
		later.Willing, later.Led = 0b110, 0b110
		// The node's own view is ahead of the one that it has published.
		for _, views := range [][2]consensus.View{{early, early}, {early, later}, {later, later}} {
			h.view = views[0]
			f.Cut(nil, &views[1], time.Now())
			if forwarded := len(h.forwarded[1])+len(h.forwarded[2]) > 0; forwarded != (f.Ready() == nil) {
				t.Errorf("forwarded is %t, and it says: %v", forwarded, f.Ready())
			}
		}
	}
}

// ticketSeven is an outlet that gives every batch that ticket.
type ticketSeven struct{ batcher.Outlet }

func (ticketSeven) Takes(bool) bool                          { return true }
func (ticketSeven) Send(batcher.Batch) (batcher.Ticket, int) { return 7, 0 }

func FuzzOnForward(f *testing.F) {
	for kind := range byte(forwardNextPart + 1) {
		f.Add(append(forwardFrame(kind, 7), "\x01s\x01r"...))
	}
	f.Add(append(forwardFrame(forwardPart, 7), "\x00\x00\x00\x00\x00\x00\x00\x04\x01s\x01r"...))
	f.Fuzz(func(t *testing.T, frame []byte) {
		b, _ := newBackend(3)
		answers := 0
		b.Submit(backend.Request{}, func(backend.Reply, error) { answers++ })
		b.Batcher.Cut(ticketSeven{}, time.Now())
		b.OnForward(1, frame)
		if b.Close(); answers != 1 {
			t.Errorf("a call gets %d answers", answers)
		}
	})
}

func TestReplicaIsReadyIfItCanForwardToOneThatHearsTheLeader(t *testing.T) {
	b, h := newBackend(3)
	h.view.State, h.view.Willing = consensus.StateElecting, 0b011
	if b.Ready() == nil {
		t.Error("it is ready though nobody has a leader")
	}
	h.view.Ahead = 0b010
	if err := b.Ready(); err != nil {
		t.Error(err)
	}
}

func TestStartingReplicaIsReadyIfItCanForwardToAMajorityWithALeader(t *testing.T) {
	b, h := newBackend(3)
	for led, ready := range map[protocol.Seats]bool{0b000: false, 0b010: false, 0b110: true} {
		h.view = consensus.View{State: consensus.StateStarting, Willing: 0b110, Led: led}
		if err := b.Ready(); err == nil != ready {
			t.Errorf("%v have a leader, and it says %v", led, err)
		}
	}
}

func TestRequestsWaitForANewGroupsQuota(t *testing.T) {
	f, h := newBackend(3)
	f.Submit(backend.Request{}, nil)
	f.Submit(backend.Request{ReadOnly: true}, nil)
	for _, want := range []int{0, 2} {
		h.view.Settling = want == 0
		if mail, _ := f.Cut(nil, &h.view, time.Now()); len(mail) != want {
			t.Errorf("%d batches leave, and not %d", len(mail), want)
		}
	}
}

// The published view is up to a tick old, and says nothing of settling until the state has been loaded.
func TestABatchThatIsForwardedAsTheStateLoadsWaitsForTheQuota(t *testing.T) {
	f, h := newBackend(3)
	h.view.Accepting = false
	f.OnForward(1, forwardFrame(forwardReads, 7))
	h.view.Accepting, h.view.Settling = true, true
	for _, want := range []int{0, 1} {
		if mail, _ := f.Cut(h.posted, &h.view, time.Now()); len(mail) != want {
			t.Errorf("%d batches leave, and not %d", len(mail), want)
		}
		h.view.Settling = false
	}
}

func TestForwardedBatchesWaitForANewGroupsQuota(t *testing.T) {
	f, h := newBackend(3)
	h.view.Settling = true
	f.OnForward(1, forwardFrame(forwardReads, 7))
	for _, want := range []int{0, 1, 0} {
		if mail, _ := f.Cut(h.posted, &h.view, time.Now()); len(mail) != want {
			t.Errorf("%d batches leave, and not %d", len(mail), want)
		}
		h.view.Settling = false
	}
}

func TestTheBatcherIsToldTheReplicasCondition(t *testing.T) {
	for name, c := range map[string]struct {
		view consensus.View
		want batcher.Condition
	}{
		"all is well":      {consensus.View{State: consensus.StateServing, Willing: 0b11111}, batcher.Condition{}},
		"costly writes":    {consensus.View{State: consensus.StateServing, Willing: 0b11111, Committed: 1}, batcher.Condition{Applying: true}},
		"a blackout":       {consensus.View{State: consensus.StateCatchingUp, Willing: 0b11111, Cold: true}, batcher.Condition{}},
		"only it is cold":  {consensus.View{State: consensus.StateCatchingUp, Willing: 0b11111, Cold: true, Ahead: 0b11110}, batcher.Condition{Standing: admission.Behind}},
		"the others serve": {consensus.View{State: consensus.StateRepairing, Willing: 0b11100}, batcher.Condition{Repairing: true}},
	} {
		b, h := newBackend(5)
		if h.view = c.view; b.Condition() != c.want {
			t.Errorf("%s: %+v", name, b.Condition())
		}
		c.want.Standing, c.want.Repairing = admission.Lagging, true
		if b.lag.lagging.Store(true); b.Condition() != c.want {
			t.Errorf("%s, and it lags: %+v", name, b.Condition())
		}
	}
}

// The replica is behind. The peers to which it forwards may be as cold as it is, and ration nothing for it.
func TestOnlyRenewalsPassTheRationOfColdKeys(t *testing.T) {
	b, h := newBackend(5)
	h.cold, h.view.Ahead = true, 0b11110
	for _, renewal := range []bool{false, true} {
		var fate error
		b.Submit(backend.Request{Renewal: renewal}, func(_ backend.Reply, err error) { fate = err })
		for ; len(h.parked) > 0; h.parked = h.parked[1:] {
			h.parked[0](backend.ErrCold)
		}
		if errors.Is(fate, backend.ErrRefused) == renewal {
			t.Errorf("renewal is %v, and it ends with %v", renewal, fate)
		}
	}
}

func TestColdRequestIsSubmittedOnlyWhenItsKeysHaveBeenRead(t *testing.T) {
	b, h := newBackend(5)
	h.cold = true
	var fates []error
	for range 2 {
		b.Submit(backend.Request{}, func(_ backend.Reply, err error) { fates = append(fates, err) })
	}
	h.parked[0](nil)
	if b.Close(); len(fates) != 1 || errors.Is(fates[0], backend.ErrCold) {
		t.Fatalf("the batcher ends %v", fates)
	}
	if h.parked[1](backend.ErrCold); len(fates) != 2 || !errors.Is(fates[1], backend.ErrCold) {
		t.Errorf("the requests end with %v", fates)
	}
}
