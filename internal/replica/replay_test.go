package replica

import (
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func (a *alone) submit(ticket protocol.Nonce, ops ...*pb.Op) {
	request := &pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Success: ops}}}
	a.post(protocol.Submit{Ticket: ticket, Data: kvapi.AppendRequest(nil, pb.WrapRequest(request))})
}

func putOf(key string, size int) *pb.Op {
	return &pb.Op{Op: &pb.Op_Put{Put: &pb.PutRequest{Key: []byte(key), Value: make([]byte, size)}}}
}

func TestEntryIsNotSentAgainWhileItIsBeingApplied(t *testing.T) {
	a, sent, tried := newAlone(t), 0, 0
	defer a.Close()
	a.run(100)
	a.submit(1, putOf("key", 1))
	for range 200 { // the state machine takes no mail
		for a.Handle(Consensus, []any{Tick{Clock: protocol.Built}}, a.post); len(a.mail) > 0; a.mail = a.mail[1:] {
			if apply, ok := a.mail[0].(protocol.Apply); ok && apply.Attempt != 0 {
				tried++
			} else if ok {
				sent++
			} else if actor := AddressOf(a.mail[0]); actor < Actors && actor != StateMachine {
				a.Handle(actor, a.mail[:1], a.post)
			}
		}
	}
	// That mail was lost, which shows once the state machine reports again.
	if a.run(40); sent != 1 || tried != 1 || a.View().Applied.Index != 2 {
		t.Errorf("it was sent %d times before its commit and %d after, and the index is %d", tried, sent, a.View().Applied.Index)
	}
}

func TestCostlyEntriesBringOnACheckpoint(t *testing.T) {
	config := founded(t)
	a := &alone{Replica: New(config), config: config}
	defer a.Close()
	a.run(100)
	a.submit(1, putOf("large", 1<<20))
	count := &pb.Op{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: []byte("large"), CountOnly: true}}}
	counts := &pb.Op{Op: &pb.Op_Txn{Txn: &pb.TxnRequest{Success: slices.Repeat([]*pb.Op{count}, 60)}}}
	// Each of these visits the large value 3,600 times, which is four million units of work.
	for ticket := range protocol.Nonce(40) {
		a.submit(2+ticket, append(slices.Repeat([]*pb.Op{counts}, 60), putOf("small", 0))...)
		a.run(1)
	}
	if a.run(100); a.stateMachine.Saved.Position < 20 || a.View().Log > 20 {
		t.Errorf("the last checkpoint is at %d, and a restart would replay %d entries", a.stateMachine.Saved.Position, a.View().Log)
	}
}

func TestBurstOfCostlyEntriesSharesOneLimit(t *testing.T) {
	config := founded(t)
	config.KV = kv.Limits{Work: 400_000, ShareWork: 100_000}
	a := &alone{Replica: New(config), config: config}
	defer a.Close()
	a.run(100)
	a.submit(1, putOf("large", 1<<20))
	a.run(1)
	count := &pb.Op{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: []byte("large"), CountOnly: true}}}
	costly := append(slices.Repeat([]*pb.Op{count}, 127), putOf("small", 0))
	// Each gets an entry of its own, and all are committed before the first is applied.
	var held []any
	for ticket := range protocol.Nonce(40) {
		for a.submit(2+ticket, costly...); len(a.mail) > 0; a.mail = a.mail[1:] {
			if actor := AddressOf(a.mail[0]); actor == StateMachine {
				held = append(held, a.mail[0])
			} else if actor < Actors {
				a.Handle(actor, a.mail[:1], a.post)
			}
		}
	}
	before := a.View().Applied.Index
	a.mail = held
	a.run(10)
	burst := a.View().Applied.Index - before
	if len(held) < 40 || burst == 0 || burst > 3 {
		t.Errorf("of %d entries, %d ran in full", len(held), burst)
	}
	for ticket := range protocol.Nonce(10) {
		a.submit(100+ticket, costly...)
		a.run(1)
	}
	if got := a.View().Applied.Index - before - burst; got != 10 {
		t.Errorf("of 10 that were sent one after another, %d ran", got)
	}
}
