package kvapi

import (
	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Opener is pb.UnwrapRequest without its allocations, of which a compare-and-set
// takes fourteen. It only splits the commonest requests into their messages,
// which the generated code then decodes in place. Anything else, and anything
// odd, is left to pb.UnwrapRequest.
type Opener struct {
	request pb.Request
	session pb.Session

	get   pb.RangeRequest
	put   pb.PutRequest
	add   pb.AddRequest
	renew pb.LeaseRenewRequest
	txn   pb.TxnRequest

	asGet   pb.Request_Range
	asPut   pb.Request_Put
	asAdd   pb.Request_Add
	asRenew pb.Request_LeaseRenew
	asTxn   pb.Request_Txn

	compare          pb.Compare
	compares         [1]*pb.Compare
	success, failure branchOpener
}

// branchOpener holds a branch of one put or one range.
type branchOpener struct {
	ops   [1]*pb.Op
	op    pb.Op
	put   pb.PutRequest
	get   pb.RangeRequest
	asPut pb.Op_Put
	asGet pb.Op_Range
}

// The numbers of the fields, as in the .proto files.
const (
	requestSession, requestRange, requestPut, requestAdd, requestTxn, requestRenew = 1, 2, 3, 5, 6, 7
	txnCompare, txnSuccess, txnFailure                                             = 1, 2, 3
	opRange, opPut                                                                 = 1, 2
)

// Open returns a request that lasts until the next call.
func (o *Opener) Open(wrapped []byte) (*pb.Request, error) {
	if size := len(wrapped) - pb.ChecksumSize; size >= 0 &&
		o.openRequest(wrapped[:size:size]) && checksum.Of(wrapped[:size]) == checksum.Hash(wrapped[size:]) {
		return &o.request, nil
	}
	return pb.UnwrapRequest(wrapped)
}

func (o *Opener) openRequest(encoded []byte) bool {
	r := &o.request
	*r = pb.Request{}
	return eachMessage(encoded, func(field byte, inner []byte) bool {
		switch {
		case field == requestSession && r.Session == nil:
			o.session, r.Session = pb.Session{}, &o.session
			return o.session.UnmarshalVTUnsafe(inner) == nil
		case r.Op != nil:
		case field == requestRange:
			o.get, o.asGet.Range, r.Op = pb.RangeRequest{}, &o.get, &o.asGet
			return o.get.UnmarshalVTUnsafe(inner) == nil
		case field == requestPut:
			o.put, o.asPut.Put, r.Op = pb.PutRequest{}, &o.put, &o.asPut
			return o.put.UnmarshalVTUnsafe(inner) == nil
		case field == requestAdd:
			o.add, o.asAdd.Add, r.Op = pb.AddRequest{}, &o.add, &o.asAdd
			return o.add.UnmarshalVTUnsafe(inner) == nil
		case field == requestRenew:
			o.renew, o.asRenew.LeaseRenew, r.Op = pb.LeaseRenewRequest{}, &o.renew, &o.asRenew
			return o.renew.UnmarshalVTUnsafe(inner) == nil
		case field == requestTxn:
			o.txn, o.asTxn.Txn, r.Op = pb.TxnRequest{}, &o.txn, &o.asTxn
			return o.openTxn(inner)
		}
		return false
	})
}

func (o *Opener) openTxn(encoded []byte) bool {
	r := &o.txn
	return eachMessage(encoded, func(field byte, inner []byte) bool {
		switch {
		case field == txnCompare && r.Compare == nil:
			o.compare, o.compares[0], r.Compare = pb.Compare{}, &o.compare, o.compares[:]
			return o.compare.UnmarshalVTUnsafe(inner) == nil
		case field == txnSuccess && r.Success == nil:
			r.Success = o.success.ops[:]
			return o.success.open(inner)
		case field == txnFailure && r.Failure == nil:
			r.Failure = o.failure.ops[:]
			return o.failure.open(inner)
		}
		return false
	})
}

func (o *branchOpener) open(encoded []byte) bool {
	o.op, o.ops[0] = pb.Op{}, &o.op
	return eachMessage(encoded, func(field byte, inner []byte) bool {
		switch {
		case o.op.Op != nil:
		case field == opPut:
			o.put, o.asPut.Put, o.op.Op = pb.PutRequest{}, &o.put, &o.asPut
			return o.put.UnmarshalVTUnsafe(inner) == nil
		case field == opRange:
			o.get, o.asGet.Range, o.op.Op = pb.RangeRequest{}, &o.get, &o.asGet
			return o.get.UnmarshalVTUnsafe(inner) == nil
		}
		return false
	})
}

// eachMessage reports whether every field is a message that visit takes.
func eachMessage(encoded []byte, visit func(field byte, inner []byte) bool) bool {
	for len(encoded) > 0 {
		tag := encoded[0]
		inner, size := protowire.ConsumeBytes(encoded[1:])
		if tag >= 0x80 || protowire.Type(tag&7) != protowire.BytesType || size < 0 || !visit(tag>>3, inner) {
			return false
		}
		encoded = encoded[1+size:]
	}
	return true
}
