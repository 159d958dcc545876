package kv

import (
	"bytes"
	"encoding/binary"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A session ends with its client's process, and may be evicted. A producer's name and sequence are the
// client's own, so they outlive both, and the group never forgets one unless it is told to. It keeps only
// the latest write of each. Their rows are in producer_rows.go.
//
// Invariant: a producer's row and the keys that its write changed are written by one request, or neither is.

// producerKeeper owns the producers, and the clients' shares of their pool.
type producerKeeper struct {
	*transaction
	accounts *accountKeeper
}

// production is a write that names a producer, as the producer's row has it.
type production struct {
	// before is nil for a new name.
	before, after *pb.SavedProducer
}

// disowns reports whether a comparison is of a lock's key that the sender has given up.
func (r *request) disowns(c *pb.Compare) bool {
	return len(c.RangeEnd) == 0 && slices.ContainsFunc(r.released, func(key []byte) bool { return bytes.Equal(key, c.Key) })
}

// productOf is the part of a producer's request that a repeat must have too.
func productOf(r *pb.Request) *pb.Request {
	if r.Producer.Fenced {
		return &pb.Request{Op: &pb.Request_Txn{Txn: &pb.TxnRequest{Success: r.GetTxn().GetSuccess()}}}
	}
	return &pb.Request{Op: r.Op}
}

func fencedOut(r *pb.Request, response *pb.Response) bool {
	return r.Producer.GetFenced() && !response.GetTxn().GetSucceeded()
}

// start returns nil unless a producer's write is new. It has then filled in the response.
func (k *producerKeeper) start(r *pb.Request, response *pb.Response) *production {
	bare := pb.WrapRequest(productOf(r))
	k.chargeResponse(len(bare))
	sum := bare[len(bare)-pb.ChecksumSize:]
	switch latest := k.find(r.Producer.Name); {
	case latest != nil && !k.named.SameName(Owner(latest.Owner)):
		response.Error = pb.Error_ERROR_PRODUCER_TAKEN
	case r.Producer.Follows > latest.GetSequence() && (k.salvage == nil || !k.salvage.requestTouchedLoss()): // a row that a salvage cannot read proves nothing
		response.Error = pb.Error_ERROR_SEQUENCE_LOST
	case r.Producer.Sequence > latest.GetSequence():
		next := &pb.SavedProducer{Name: r.Producer.Name, Sequence: r.Producer.Sequence, Owner: uint64(k.named), RequestChecksum: sum}
		k.request.released = r.Producer.Released
		return &production{latest, next}
	case r.Producer.Sequence < latest.Sequence:
		response.Error = pb.Error_ERROR_SEQUENCE_PASSED
	case !bytes.Equal(sum, latest.RequestChecksum):
		response.Error = pb.Error_ERROR_SEQUENCE_REUSED
	case response.UnmarshalVT(latest.Response) != nil:
		*response = pb.Response{Error: pb.Error_ERROR_SEQUENCE_PASSED}
	default:
		response.Duplicate, response.FirstHeader = true, response.Header
	}
	return nil
}

// prepare fails a write that has run, while it can still be rolled back, if its response cannot be kept.
func (k *producerKeeper) prepare(p *production, response *pb.Response) {
	if k.failed() {
		return
	}
	kept := &pb.Response{Header: &pb.Header{Epoch: uint64(k.meta.epoch), Index: uint64(k.revision())}, Result: response.Result}
	if kept.SizeVT() > MaxProducerResponse {
		k.fail(pb.Error_ERROR_RESPONSE_TOO_LARGE)
		return
	}
	p.after.Response, _ = kept.MarshalVT()
	growth := ProducerBytes(p.after) - ProducerBytes(p.before)
	if growth <= 0 {
		return
	}
	if k.meta.dataBytes+growth > k.request.dataBytesBefore {
		k.accounts.requireRoom(growth, 0)
	}
	k.requireRoom(growth)
}

// commit goes with the commit of the write's changes.
func (k *producerKeeper) commit(p *production) {
	if p.before.GetOwner() != p.after.Owner || ProducerBytes(p.before) != ProducerBytes(p.after) {
		k.count(p.before, -1)
		k.count(p.after, +1)
	}
	k.rowBuffer = appendProducer(reuse(k.rowBuffer), p.after)
	k.store.Put(k.key(producers, p.after.Name), k.rowBuffer)
}

func (k *producerKeeper) list(name []byte) *pb.ProducerListResponse {
	response, rows := new(pb.ProducerListResponse), producers.all()
	if len(name) > 0 {
		rows = producers.between(name, nil)
	} else if row, found := k.store.Get(k.key(retirement, nil)); found {
		response.RetiredAt = uint64(lastNumber(row))
	}
	k.each(rows, func(p *pb.SavedProducer) bool {
		if k.client.Sees(Owner(p.Owner)) {
			response.Producers = append(response.Producers, &pb.Producer{Name: k.keep(p.Name), Sequence: p.Sequence})
			return k.reserve(len(p.Name))
		}
		if len(name) > 0 {
			k.fail(pb.Error_ERROR_PRODUCER_TAKEN)
		}
		return k.withinLimit()
	})
	return response
}

func (k *producerKeeper) retire(name []byte) *pb.ProducerRetireResponse {
	p := k.find(name)
	switch {
	case p == nil || k.abandoned(): // no roll-back would bring the row back
	case !k.client.Sees(Owner(p.Owner)):
		k.fail(pb.Error_ERROR_PRODUCER_TAKEN)
	default:
		k.count(p, -1)
		k.store.Delete(k.key(producers, name))
		if k.rules >= format.Rules8 { // Nothing else would show that it has written since a backup.
			k.store.Put(k.key(retirement, nil), binary.BigEndian.AppendUint64(nil, uint64(k.meta.index)))
		}
	}
	return &pb.ProducerRetireResponse{Found: p != nil}
}
