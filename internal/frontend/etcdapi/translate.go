package etcdapi

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Our enums have etcd's numbers, so even values that neither names pass through.

func each[From, To any](from []From, translate func(From) To) []To {
	to := make([]To, len(from))
	for i := range from {
		to[i] = translate(from[i])
	}
	return to
}

func wholeRange(r *pb.RangeRequest) *v1.Request {
	request := rangeRequest(r)
	request.MayEndEarly = true // etcd has no limit on a response, so its clients do not try a smaller page
	return &v1.Request{Op: &v1.Request_Range{Range: request}}
}

func wholePut(r *pb.PutRequest) *v1.Request {
	return &v1.Request{Op: &v1.Request_Put{Put: putRequest(r)}}
}

func wholeDelete(r *pb.DeleteRangeRequest) *v1.Request {
	return &v1.Request{Op: &v1.Request_DeleteRange{DeleteRange: deleteRequest(r)}}
}

func wholeTxn(r *pb.TxnRequest) *v1.Request {
	return liftProducer(&v1.Request{Op: &v1.Request_Txn{Txn: txnRequest(r)}})
}

// rangeRequest ignores Serializable, so every read is linearizable.
func rangeRequest(r *pb.RangeRequest) *v1.RangeRequest {
	return &v1.RangeRequest{
		Key:               r.Key,
		RangeEnd:          r.RangeEnd,
		Limit:             r.Limit,
		Revision:          r.Revision,
		SortOrder:         v1.SortOrder(r.SortOrder),
		SortTarget:        v1.SortTarget(r.SortTarget),
		KeysOnly:          r.KeysOnly,
		CountOnly:         r.CountOnly,
		MinModRevision:    r.MinModRevision,
		MaxModRevision:    r.MaxModRevision,
		MinCreateRevision: r.MinCreateRevision,
		MaxCreateRevision: r.MaxCreateRevision,
	}
}

func putRequest(r *pb.PutRequest) *v1.PutRequest {
	return &v1.PutRequest{
		Key:         r.Key,
		Value:       r.Value,
		Lease:       r.Lease,
		PrevKv:      r.PrevKv,
		IgnoreValue: r.IgnoreValue,
		IgnoreLease: r.IgnoreLease,
	}
}

func deleteRequest(r *pb.DeleteRangeRequest) *v1.DeleteRangeRequest {
	return &v1.DeleteRangeRequest{Key: r.Key, RangeEnd: r.RangeEnd, PrevKv: r.PrevKv}
}

func txnRequest(r *pb.TxnRequest) *v1.TxnRequest {
	return &v1.TxnRequest{
		Compare: each(r.Compare, comparison),
		Success: each(r.Success, operation),
		Failure: each(r.Failure, operation),
	}
}

// comparison ignores an operand of the wrong kind for the target, as etcd does.
func comparison(c *pb.Compare) *v1.Compare {
	out := &v1.Compare{Relation: v1.Relation(c.Result), Target: v1.CompareTarget(c.Target), Key: c.Key, RangeEnd: c.RangeEnd}
	switch c.Target {
	case pb.Compare_VERSION:
		out.Number = c.GetVersion()
	case pb.Compare_CREATE:
		out.Number = c.GetCreateRevision()
	case pb.Compare_MOD:
		out.Number = c.GetModRevision()
	case pb.Compare_LEASE:
		out.Number = c.GetLease()
	case pb.Compare_VALUE:
		out.Value = c.GetValue()
	}
	return out
}

func operation(op *pb.RequestOp) *v1.Op {
	switch op := op.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return &v1.Op{Op: &v1.Op_Range{Range: rangeRequest(op.RequestRange)}}
	case *pb.RequestOp_RequestPut:
		return &v1.Op{Op: &v1.Op_Put{Put: putRequest(op.RequestPut)}}
	case *pb.RequestOp_RequestDeleteRange:
		return &v1.Op{Op: &v1.Op_DeleteRange{DeleteRange: deleteRequest(op.RequestDeleteRange)}}
	case *pb.RequestOp_RequestTxn:
		return &v1.Op{Op: &v1.Op_Txn{Txn: txnRequest(op.RequestTxn)}}
	}
	return &v1.Op{}
}

func rangeResponse(header *pb.ResponseHeader, r *v1.RangeResponse) *pb.RangeResponse {
	return &pb.RangeResponse{Header: header, Kvs: each(r.GetKvs(), keyValue), More: r.GetMore(), Count: r.GetCount()}
}

func putResponse(header *pb.ResponseHeader, r *v1.PutResponse) *pb.PutResponse {
	return &pb.PutResponse{Header: header, PrevKv: keyValue(r.GetPrevKv())}
}

func deleteResponse(header *pb.ResponseHeader, r *v1.DeleteRangeResponse) *pb.DeleteRangeResponse {
	return &pb.DeleteRangeResponse{Header: header, Deleted: r.GetDeleted(), PrevKvs: each(r.GetPrevKvs(), keyValue)}
}

func txnResponse(header *pb.ResponseHeader, r *v1.TxnResponse) *pb.TxnResponse {
	return &pb.TxnResponse{Header: header, Succeeded: r.GetSucceeded(), Responses: each(r.GetResults(), result)}
}

// result gives etcd's inner headers: a revision alone, and in a nested
// transaction not even that.
func result(r *v1.Result) *pb.ResponseOp {
	header, out := &pb.ResponseHeader{Revision: r.Revision}, &pb.ResponseOp{}
	switch r := r.Result.(type) {
	case *v1.Result_Range:
		out.Response = &pb.ResponseOp_ResponseRange{ResponseRange: rangeResponse(header, r.Range)}
	case *v1.Result_Put:
		out.Response = &pb.ResponseOp_ResponsePut{ResponsePut: putResponse(header, r.Put)}
	case *v1.Result_DeleteRange:
		out.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleteResponse(header, r.DeleteRange)}
	case *v1.Result_Txn:
		out.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: txnResponse(&pb.ResponseHeader{}, r.Txn)}
	}
	return out
}

func keyValue(kv *v1.KeyValue) *mvccpb.KeyValue {
	if kv == nil {
		return nil
	}
	return &mvccpb.KeyValue{
		Key:            kv.Key,
		CreateRevision: kv.CreateRevision,
		ModRevision:    kv.ModRevision,
		Version:        kv.Version,
		Value:          kv.Value,
		Lease:          kv.Lease,
	}
}

func event(e *v1.Event) *mvccpb.Event {
	return &mvccpb.Event{Type: mvccpb.Event_EventType(e.Type), Kv: keyValue(e.Kv), PrevKv: keyValue(e.PrevKv)}
}
