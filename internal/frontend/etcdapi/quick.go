package etcdapi

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// Handlers implements [rpc.Quick], for the calls that controllers make all day.
func (s *Service) Handlers() map[string]func(*rpc.Call) rpc.Handler {
	handlers := map[string]func(*rpc.Call) rpc.Handler{pb.Lease_LeaseKeepAlive_FullMethodName: s.openKeepAlive, pb.Watch_Watch_FullMethodName: s.openWatch}
	for name, method := range quickMethods {
		handlers[name] = func(call *rpc.Call) rpc.Handler { return &quickCall{service: s, call: call, method: method} }
	}
	return handlers
}

var quickMethods = map[string]quickMethod{
	pb.KV_Range_FullMethodName: (*workbench).decodeRange, pb.KV_Put_FullMethodName: (*workbench).decodePut,
	pb.KV_DeleteRange_FullMethodName: (*workbench).decodeDelete, pb.KV_Txn_FullMethodName: (*workbench).decodeTxn,
}

// quickBytes is the size up to which a request or a reply is translated on the loop, in some tens of microseconds.
const quickBytes = 128 << 10

// A quickCall is a call of KV's on the loop. It leaves whatever is large, odd or may have to wait to a goroutine.
type quickCall struct {
	question
	service *Service
	call    *rpc.Call
	method  quickMethod
	// named is the revision that the request shows its client to have seen.
	named   int64
	started bool
}

func (q *quickCall) Receive(m rpc.Message) bool {
	if q.Request.Wrapped != nil {
		return true // as grpc-go does, it ignores a second request
	}
	w := workbenches.Get().(*workbench)
	defer workbenches.Put(w)
	var request *v1.Request
	if w.used = 0; len(m.Bytes) <= quickBytes {
		request = q.method(w, m.Bytes)
	}
	if request == nil || isOdd(request) {
		return q.call.Delegate().Receive(m)
	}
	q.named = namedRevision(request)
	err := q.prepare(request)
	switch w.used = 0; { // The request is translated twice: see [access.Custody].
	case err == nil && !q.Wraps(q.method(w, m.Bytes)), !m.Intact():
		q.call.Finish(rpc.ErrCorruptRequest)
	case err != nil:
		q.call.Finish(err)
	default:
		q.Request.Sender = q.call
	}
	return true
}

func isOdd(request *v1.Request) bool {
	if txn := request.GetTxn(); txn != nil {
		return queue.PlaceOf(txn) != nil || slices.ContainsFunc(txn.Compare, namesProducer)
	}
	return queue.MayUnlock(request.GetDeleteRange()) || queue.MayAwait(request.GetRange()) || queue.MayAskLeader(request.GetRange())
}

func (q *quickCall) Step() {
	switch {
	case !q.started && q.call.Closed():
		q.call.Finish(nil)
	case q.Request.Wrapped == nil:
		if err := q.call.Ended(); err != nil {
			q.call.Finish(err)
		}
	case !q.started:
		q.started, q.Request.Arrived = true, q.call.Arrived()
		q.Start(q.call.Caller(), q.service.backend, q.call)
	case !q.Done():
	case q.call.Closed():
		q.finish(nil)
	case q.Size() > quickBytes || !q.sendResult() && !q.sendError():
		q.call.Go(q.replyInTime)
	}
}

// sendResult reports whether the response was a plain one, and has been sent.
func (q *quickCall) sendResult() bool {
	var r plainResponse
	if !q.Intact() || !r.read(q.Reply()) || r.failedTxn() && !q.service.broker.NamedAtOnce(uint64(r.epoch), q.named) {
		return false
	}
	cluster, member := q.service.ids()
	start := slices.Grow(q.call.Buffer(), q.Size()+256)
	reply := r.appendTo(start, cluster, member)
	if reply == nil {
		return false
	}
	q.call.SendEncoded(reply, func() bool {
		var again plainResponse // The second copy is the one that leaves.
		cluster, member := q.service.ids()
		return again.read(q.Reply()) && bytes.Equal(again.appendTo(reply[:len(start)], cluster, member), reply) && q.Intact()
	})
	q.finish(nil)
	return true
}

// sendError reports whether the call has ended with an error. In an overload that must take no goroutine.
func (q *quickCall) sendError() bool {
	switch response, err := q.Open(); {
	case err != nil:
		q.finish(q.service.noAnswer(q.call.Context(), &q.question, err))
	case response.Error != v1.Error_ERROR_NONE && !mayShowLoss(response):
		q.finish(etcdError(response.Error))
	default:
		return false
	}
	return true
}

func (q *quickCall) finish(err error) {
	q.call.Caller().Hold(-q.Held())
	q.call.Finish(err)
}

func (q *quickCall) replyInTime(ctx context.Context) (any, error) {
	s := q.service
	if reply, ok := q.longReply(); ok {
		q.HandOver(ctx)
		access.CustodyOf(ctx).Keep(access.Reply, func() bool {
			again, ok := q.longReply()
			return ok && bytes.Equal(again.header, reply.header) && bytes.Equal(again.result, reply.result)
		})
		return reply, nil
	}
	response, err := s.conclude(ctx, &q.question)
	if err != nil {
		return nil, err
	}
	s.noteNamed(ctx, response, q.named)
	return shown(ctx, etcdError(response.Error), func() proto.Message { return s.keysResponse(response) })
}

func (q *quickCall) longReply() (_ longReply, ok bool) {
	var r plainResponse
	ok = r.read(q.Reply()) && !r.isTxn && q.Intact()
	cluster, member := q.service.ids()
	return longReply{appendHeader(nil, cluster, member, uint64(r.index), uint64(r.epoch)), r.result}, ok
}

func (s *Service) keysResponse(response *v1.Response) proto.Message {
	switch header := s.header(response.Header); r := response.Result.(type) {
	case *v1.Response_Put:
		return putResponse(header, r.Put)
	case *v1.Response_DeleteRange:
		return deleteResponse(header, r.DeleteRange)
	case *v1.Response_Txn:
		return txnResponse(header, r.Txn)
	default:
		return rangeResponse(header, response.GetRange())
	}
}
