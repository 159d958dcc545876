package sim

import (
	"bytes"
	"fmt"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// lockName is the one lock of the mixed clients. Their deletions reach its queue too.
const lockName = mixedPrefix + "lock"

// contend has a lease's holder take its next step at the lock. Each step also reads the queue, by which its verdict is judged.
func (m *mix) contend() {
	if len(m.holders) == 0 {
		return
	}
	h := pick(m.Group, m.holders...)
	queue := []*pb.RangeRequest{{Key: []byte(lockName + "/"), RangeEnd: []byte(lockName + "0")}}
	r := &pb.AcquireRequest{
		Name: []byte(lockName), Lease: h.id, Token: pick(m.Group, 0, h.verdict.GetToken()), Claimant: pb.Claimant(h.id % 4),
		Take: &pb.Take{Line: 1, Call: int64(m.sent)}, IfNew: queue, IfFound: queue,
	}
	switch step := m.random.IntN(8); {
	case h.verdict.GetLoss() != 0 && step < 6:
		r.Step, r.Loss = pb.AcquireStep_ACQUIRE_STEP_HEARD, h.verdict.Loss
	case step == 0:
		r.Step = pick(m.Group, pb.AcquireStep_ACQUIRE_STEP_LOOK, pb.AcquireStep_ACQUIRE_STEP_LEAVE)
	case step == 1:
		release := &pb.ReleaseRequest{Key: fmt.Appendf(nil, "%s/%x", lockName, h.id), Take: r.Take}
		m.ask(h.owner, &pb.Request{Op: &pb.Request_Release{Release: release}}, nil)
		return
	case step == 2:
		m.ask(h.owner, &pb.Request{Op: &pb.Request_Leader{Leader: &pb.LeaderRequest{Name: r.Name}}}, nil)
		return
	}
	m.ask(h.owner, &pb.Request{Op: &pb.Request_Acquire{Acquire: r}}, m.onVerdict(h))
}

func (m *mix) onVerdict(h *holder) func(*exchange) {
	return func(e *exchange) {
		if h.verdict = e.response.GetAcquire(); !m.counts(e) || len(h.verdict.GetReads()) == 0 {
			return
		}
		place, queue := h.verdict, h.verdict.Reads[0]
		lesson{m, e.epoch(), e.index()}.ofRange(e.request.GetAcquire().IfNew[0], queue, e.index())
		isOwn := func(kv *pb.KeyValue) bool { return bytes.Equal(kv.Key, place.Key) && kv.CreateRevision == place.Token }
		isAhead := func(kv *pb.KeyValue) bool { return kv.CreateRevision < place.Token }
		if place.Verdict == pb.Verdict_VERDICT_HELD && (!slices.ContainsFunc(queue.Kvs, isOwn) || slices.ContainsFunc(queue.Kvs, isAhead)) {
			m.fail("a lock is held out of turn: %v", place)
		}
	}
}
