package kvapi

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// write is a request, or an operation of a transaction.
type write interface {
	GetPut() *pb.PutRequest
	GetDeleteRange() *pb.DeleteRangeRequest
	GetAdd() *pb.AddRequest
	GetTxn() *pb.TxnRequest
}

// EachKey visits the keys and ranges that a write names. Of a request that only gets a range, it visits the first key.
func EachKey(r *pb.Request, visit func(key, end []byte)) {
	named := func(key, end []byte) {
		if len(key)+len(end) > 0 {
			visit(key, end)
		}
	}
	named(r.GetRange().GetKey(), nil)
	named(r.GetRelease().GetKey(), nil)
	if lock := r.GetAcquire(); lock.MayBePlain() {
		named(lock.Key(), nil)
	} else if lock != nil {
		queue := pb.QueueFront(lock.Name)
		named(queue.Key, queue.RangeEnd)
	}
	eachKeyOf(r, named)
}

func eachKeyOf(w write, visit func(key, end []byte)) {
	visit(w.GetPut().GetKey(), nil)
	visit(w.GetDeleteRange().GetKey(), w.GetDeleteRange().GetRangeEnd())
	visit(w.GetAdd().GetKey(), nil)
	for _, compare := range w.GetTxn().GetCompare() {
		visit(compare.GetKey(), compare.GetRangeEnd())
	}
	for _, ops := range [...][]*pb.Op{w.GetTxn().GetSuccess(), w.GetTxn().GetFailure()} {
		for _, op := range ops {
			visit(op.GetRange().GetKey(), op.GetRange().GetRangeEnd())
			eachKeyOf(op, visit)
		}
	}
}

// OnlyNotes reports whether a put changes no key, but only its note: see PutRequest.queued_at.
func OnlyNotes(r *pb.PutRequest) bool {
	return r.GetQueuedAt() != 0 && r.IgnoreValue && r.IgnoreLease && !r.Anew
}
