package etcdapi

import (
	"context"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/vetted"
)

// A quickKeeper runs a keeper on the loop.
type quickKeeper struct {
	keeper
	call *rpc.Call
	// stop frees the keeper's context.
	stop context.CancelCauseFunc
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
	var err error
	lease := func() (id int64) {
		id, err = leaseIn(m.Bytes)
		return id
	}
	if r := newRenewal(lease, m.Intact); r == nil || err == vetted.ErrDamaged {
		k.stop(rpc.ErrCorruptRequest)
	} else if err != nil {
		k.stop(rpc.Undecodable(err))
	} else {
		k.call.Hold(renewalBytes)
		k.renew(r, k.call.Arrived())
	}
	return true
}

func leaseIn(encoded []byte) (id int64, _ error) {
	if f := new(flat); f.read(encoded, renewalShape) {
		return f.numbers[1], nil
	}
	request := new(pb.LeaseKeepAliveRequest)
	_, err := vetted.Client{}.Decode(encoded, request) // it has one field, and the loop must not wait
	return request.ID, err
}

func (k *quickKeeper) Step() {
	err := context.Cause(k.serving)
	for err == nil && !k.call.Backlogged() {
		var a answer
		if a, err = k.answer(); a.renewal == nil {
			break
		}
		k.call.Hold(-renewalBytes)
		start := k.call.Buffer()
		reply := k.appendAnswer(start, a)
		k.call.SendEncoded(reply, func() bool {
			return len(k.appendAnswer(reply[:len(start)], a)) == len(reply) && k.intact(a) // the second copy is the one that leaves
		})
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

func (k *quickKeeper) appendAnswer(buffer []byte, a answer) []byte {
	r := k.show(a)
	buffer = appendHeader(buffer, r.Header.ClusterId, r.Header.MemberId, uint64(r.Header.Revision), r.Header.RaftTerm)
	return appendNumber(appendNumber(buffer, 2, uint64(r.ID)), 3, uint64(r.TTL))
}
