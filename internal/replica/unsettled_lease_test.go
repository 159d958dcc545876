package replica

import (
	"math/rand/v2"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// leaseStage plays the node of a group of one, whose own vote ends a lease.
type leaseStage struct {
	*Replica
	// log has the entries that have been applied, of which so many are committed.
	log       []protocol.Record
	committed int
	last      protocol.Progress
	// submitted has the votes and claims that are in no committed entry.
	submitted [][]byte
	now       time.Duration
}

func (s *leaseStage) send(mail any) {
	s.Handle(StateMachine, []any{mail}, func(item any) {
		switch item := item.(type) {
		case protocol.Progress:
			s.last = item
		case protocol.Submit:
			s.submitted = append(s.submitted, item.Data)
		}
	})
}

// try applies an entry tentatively, and lets some ticks pass.
func (s *leaseStage) try(ticks int, batches ...[]byte) {
	record := protocol.Record{Entry: s.log[len(s.log)-1].Entry}
	record.Position, record.Prev, record.Batches = record.Position+1, record.Hash, nil
	for _, data := range batches {
		batch := protocol.Batch{Epoch: record.Epoch, Data: data}
		batch.SetHash()
		record.Bodies, record.Batches = append(record.Bodies, batch), append(record.Batches, batch.BatchName)
	}
	protocol.NewSigner(nil, 1, 0).SignEntry(&record.Entry)
	s.log = append(s.log, record)
	s.send(protocol.Apply{Record: record, Attempt: 7})
	for range ticks {
		s.now += protocol.TickInterval
		s.send(Tick{Elapsed: protocol.TickInterval})
	}
}

func (s *leaseStage) commit() {
	s.committed = len(s.log)
	s.send(protocol.Settle{Through: s.last.State.Point, Attempt: 7})
}

func (s *leaseStage) undo() {
	s.log = s.log[:s.committed]
	s.send(protocol.Settle{Through: s.log[s.committed-1].Point()})
}

func (s *leaseStage) load() {
	s.log = s.log[:s.committed]
	s.stateMachine.probation = 0 // or the timers would go with the store
	s.send(protocol.Load{LoadID: s.last.LoadID + 1})
	for _, record := range s.log {
		s.send(protocol.Apply{Record: record})
	}
}

// A renewal that is taken back leaves its number, and its cohort's, to a later one.
func TestNoLeaseEndsEarlyWhateverIsTakenBack(t *testing.T) {
	const ttl = 3 * time.Second
	batch := func(r *pb.Request) []byte { return kvapi.AppendRequest(nil, pb.WrapRequest(r)) }
	grant := batch(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: 7, Ttl: int64(ttl / time.Second)}}})
	lock := batch(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("lock"), Lease: 7}}})
	renew := batch(&pb.Request{Op: &pb.Request_LeaseRenew{LeaseRenew: &pb.LeaseRenewRequest{Id: 7}}})
	first := logged(t)
	for name, takeBack := range map[string]func(*leaseStage){
		"by an undo":            (*leaseStage).undo,
		"by a load":             (*leaseStage).load,
		"by an undo that fails": func(s *leaseStage) { s.stateMachine.store.KeepSteps(0); s.undo(); s.load() },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(40) {
				random := rand.New(rand.NewPCG(seed, 0))
				s := &leaseStage{Replica: New(founded(t)), log: first, committed: len(first)}
				posted[any](s.Replica, protocol.RetainCheckpoints{})
				s.load()
				s.try(0, grant, lock)
				s.commit()
				held, renewed := s.last.State.Index, s.now
				for renewals := 1 + random.IntN(8); renewals > 0; {
					taken := len(s.submitted)
					renewed = s.now
					if s.try(random.IntN(14), append([][]byte{renew}, s.submitted...)...); random.IntN(2) == 0 {
						takeBack(s)
						continue
					}
					s.submitted, renewals = s.submitted[taken:], renewals-1
					s.commit()
				}
				for s.last.State.Index == held && s.now-renewed < 2*ttl {
					batches := s.submitted
					s.submitted = nil
					s.try(1, batches...)
					s.commit()
				}
				if lasted := s.now - renewed; lasted < ttl || s.last.State.Index != held+1 {
					t.Fatalf("seed %d: after %v the index has gone from %d to %d", seed, lasted, held, s.last.State.Index)
				}
				s.Close()
			}
		})
	}
}
