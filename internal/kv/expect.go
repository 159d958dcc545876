package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Reach is a guess at what some requests will touch in the store. A cold store reads ahead by it, and
// rations the requests that would wait for the disk. It decides no answer.
type Reach struct {
	// Keys has the keys, and the first of each range.
	Keys [][]byte
	// Ranges has the bounds of those ranges that a write may go through. Unlike a read, it cannot be put off half way.
	Ranges [][2][]byte
	// Writes is set by [ReachOf] unless the request only gets a key or a range.
	Writes bool
}

// ReachOf returns the reach of a wrapped request.
func ReachOf(wrapped []byte) (reach Reach) {
	r, _ := pb.UnwrapRequest(wrapped)
	reach.add(r.GetRange().GetKey(), nil)
	reach.addWrite(r)
	reach.addProducer(r)
	reach.Writes = r.GetRange() == nil
	return reach
}

// AddWrites adds the writes in a batch.
func (h *Reach) AddWrites(data []byte) {
	for r := range Writes(data) {
		h.addWrite(r)
		h.addProducer(r)
	}
}

// AddReads adds the first key of each read in a batch.
func (h *Reach) AddReads(data []byte) {
	for _, wrapped := range requests(data) {
		r, _ := pb.UnwrapRequest(wrapped)
		h.add(r.GetRange().GetKey(), nil)
	}
}

func (h *Reach) addProducer(r *pb.Request) {
	if p := r.GetProducer(); p != nil {
		h.Keys = append(h.Keys, append(producers.append(nil), p.Name...))
	}
}

// write is a request, or an operation of a transaction.
type write interface {
	GetPut() *pb.PutRequest
	GetDeleteRange() *pb.DeleteRangeRequest
	GetAdd() *pb.AddRequest
	GetTxn() *pb.TxnRequest
}

func (h *Reach) addWrite(w write) {
	h.add(w.GetPut().GetKey(), nil)
	h.add(w.GetDeleteRange().GetKey(), w.GetDeleteRange().GetRangeEnd())
	h.add(w.GetAdd().GetKey(), nil)
	for _, compare := range w.GetTxn().GetCompare() {
		h.add(compare.GetKey(), compare.GetRangeEnd())
	}
	for _, ops := range [...][]*pb.Op{w.GetTxn().GetSuccess(), w.GetTxn().GetFailure()} {
		for _, op := range ops {
			h.add(op.GetRange().GetKey(), op.GetRange().GetRangeEnd())
			h.addWrite(op)
		}
	}
}

func (h *Reach) add(key, end []byte) {
	if len(end) > 0 {
		bounds := records.between(key, end)
		h.Ranges = append(h.Ranges, [2][]byte{bounds.from, bounds.to})
	}
	if n := len(h.Keys); len(key) > 0 && (n == 0 || !slices.Equal(h.Keys[n-1][1:], key)) {
		h.Keys = append(h.Keys, append([]byte{byte(records)}, key...))
	}
}
