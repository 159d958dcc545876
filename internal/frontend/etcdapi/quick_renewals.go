package etcdapi

import (
	"context"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
)

// A quickKeeper runs a keeper on the loop.
type quickKeeper struct {
	keeper
	call *rpc.Call
	// serving ends with an outage or a revocation, and stop frees it.
	serving context.Context
	stop    context.CancelCauseFunc
}

func (s *Service) openKeepAlive(call *rpc.Call) rpc.Handler {
	k := &quickKeeper{keeper: keeper{service: s, caller: call.Caller(), waker: call}, call: call}
	k.serving, k.stop = s.broker.WhileServing(call.Context())
	context.AfterFunc(k.serving, call.Wake)
	return k
}

// renewalBytes is about what a renewal takes until it is answered.
const renewalBytes = 384

func (k *quickKeeper) Receive(m rpc.Message) bool {
	if !k.hasRoom() || k.call.Backlogged() || k.serving.Err() != nil {
		return false
	}
	if id, err := leaseIn(m.Bytes); !m.Intact() {
		k.stop(rpc.ErrCorruptRequest)
	} else if err != nil {
		k.stop(rpc.Undecodable(err))
	} else {
		k.call.Hold(renewalBytes)
		k.renew(id)
	}
	return true
}

func leaseIn(encoded []byte) (id int64, _ error) {
	if f := new(flat); f.read(encoded, renewalShape) {
		return f.numbers[1], nil
	}
	request := new(pb.LeaseKeepAliveRequest)
	err := proto.Unmarshal(encoded, request)
	return request.ID, err
}

func (k *quickKeeper) Step() {
	err := context.Cause(k.serving)
	for err == nil && !k.call.Backlogged() {
		var answer *pb.LeaseKeepAliveResponse
		if answer, err = k.answer(); answer == nil {
			break
		}
		k.call.Hold(-renewalBytes)
		header := answer.Header
		reply := appendHeader(k.call.Buffer(), header.ClusterId, header.MemberId, uint64(header.Revision), header.RaftTerm)
		k.call.SendEncoded(appendNumber(appendNumber(reply, 2, uint64(answer.ID)), 3, uint64(answer.TTL)), nil)
	}
	if err == nil && k.first == nil {
		err = k.call.Ended()
	}
	if err == io.EOF {
		k.stop(nil)
		k.call.Finish(nil)
	} else if err != nil {
		k.stop(nil)
		k.call.Finish(streamError(k.call.Context(), err))
	}
}
