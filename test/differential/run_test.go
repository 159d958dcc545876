package differential

import (
	"fmt"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

const maxWatches = 8

// A run drives both sides in step, and stops at their first difference.
type run struct {
	*generator
	etcd, keelhaul *side
	// watches maps each open watch to its start revision.
	watches map[int64]int64
	// spoiled holds the revisions at which a compaction could crash etcd.
	spoiled map[int64]bool
	sent    int
	// seen counts what was compared, to show that a run was not vacuous.
	seen       map[string]int
	difference error
}

func newRun(seed uint64, etcd, keelhaul *side) *run {
	return &run{
		generator: newGenerator(seed), etcd: etcd, keelhaul: keelhaul,
		watches: map[int64]int64{}, spoiled: map[int64]bool{}, seen: map[string]int{},
	}
}

func (r *run) play(requests int) error {
	for r.sent < requests && r.difference == nil {
		switch n := r.IntN(1000); {
		case n < 10 && len(r.watches) < maxWatches:
			r.createWatch()
		case n >= 10 && n < 16:
			r.cancelWatch()
		case n >= 16 && n < 21:
			r.compact()
		case n == 21:
			r.leaseOfServersChoice()
		default:
			r.both(r.call())
		}
	}
	r.settle()
	r.both(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	return r.difference
}

func (r *run) differ(format string, args ...any) {
	if r.difference == nil {
		r.difference = fmt.Errorf("request %d: %s", r.sent, fmt.Sprintf(format, args...))
	}
}

// both sends a request to both sides and returns the reply, if they agree on one.
func (r *run) both(request proto.Message) proto.Message {
	if r.difference != nil {
		return nil
	}
	ours := make(chan answer)
	go func() { ours <- r.keelhaul.answer(request) }()
	return r.agree(request, r.etcd.answer(request), <-ours)
}

func (r *run) agree(request proto.Message, want, got answer) proto.Message {
	r.sent++
	if !want.equal(got) {
		r.differ("%s\n    etcd: %v\nkeelhaul: %v", brief(request), want, got)
		return nil
	}
	if want.err != nil {
		refusal, ok := status.FromError(want.err)
		if !ok {
			r.differ("%s: both sides: %v", brief(request), want.err)
		}
		r.seen[refusal.Message()]++
		return nil
	}
	r.seen[string(proto.MessageName(want.reply).Name())]++
	header := want.reply.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader()
	r.revision = max(r.revision, header.GetRevision())
	if txn, ok := request.(*pb.TxnRequest); ok && spoilsCompaction(txn) {
		r.spoiled[r.revision] = true
	}
	return want.reply
}

// compact settles first: whether a compaction overtakes a watch is a race.
func (r *run) compact() {
	r.settle()
	request := &pb.CompactionRequest{Revision: r.someRevision(), Physical: r.oneIn(2)}
	if !r.spoiled[request.Revision] && r.both(request) != nil {
		r.compacted = request.Revision
	}
}

// leaseOfServersChoice also tries the shortest TTLs, since the lease is revoked at once.
func (r *run) leaseOfServersChoice() {
	request := &pb.LeaseGrantRequest{TTL: pick[int64](r.generator, -5, 0, 1, 2, 3, 60)}
	grant := func(s *side) answer {
		a := s.answer(request)
		if granted, ok := a.reply.(*pb.LeaseGrantResponse); ok {
			_, a.err = s.call(&pb.LeaseRevokeRequest{ID: granted.ID})
			granted.ID = 0
		}
		return a
	}
	r.agree(request, grant(r.etcd), grant(r.keelhaul))
}

func (r *run) createWatch() {
	request := r.watchRequest()
	created, _ := r.both(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}).(*pb.WatchResponse)
	switch {
	case created == nil:
	case created.Canceled:
		r.seen[created.CancelReason]++
	case request.StartRevision > 0 && request.StartRevision < r.compacted:
		r.both(nil)
		r.both(cancelRequest(created.WatchId))
		r.seen["compacted watch"]++
	default:
		r.watches[created.WatchId] = request.StartRevision
	}
}

func (r *run) cancelWatch() {
	if len(r.watches) == 0 {
		return
	}
	r.settle()
	id := pick(r.generator, slices.Sorted(maps.Keys(r.watches))...)
	r.both(cancelRequest(id))
	delete(r.watches, id)
}

func cancelRequest(id int64) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}}
}

// settle waits for every event so far, and compares them watch by watch.
func (r *run) settle() {
	if len(r.watches) == 0 {
		return
	}
	for r.difference == nil && r.revision < slices.Max(slices.Collect(maps.Values(r.watches))) {
		r.both(&pb.PutRequest{Key: []byte("a")})
	}
	if r.difference != nil {
		return
	}
	if err := r.etcd.settle(r.revision); err != nil {
		r.differ("etcd: %v", err)
	}
	if err := r.keelhaul.settle(r.revision); err != nil {
		r.differ("keelhaul: %v", err)
	}
	for id := range r.keelhaul.events {
		r.etcd.events[id] = slices.Clip(r.etcd.events[id]) // so that the loop below visits it
	}
	for id, want := range r.etcd.events {
		r.compareEvents(id, want, r.keelhaul.events[id])
	}
	clear(r.etcd.events)
	clear(r.keelhaul.events)
}

func (r *run) compareEvents(id int64, want, got []*mvccpb.Event) {
	for i := range min(len(want), len(got)) {
		if !proto.Equal(want[i], got[i]) {
			r.differ("watch %d, event %d\n    etcd: %s\nkeelhaul: %s", id, i, brief(want[i]), brief(got[i]))
		}
	}
	if len(want) != len(got) {
		r.differ("watch %d: %d events from etcd, %d from keelhaul", id, len(want), len(got))
	}
	r.seen["Event"] += len(want)
}
