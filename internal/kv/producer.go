package kv

import (
	"bytes"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A session ends with its client's process, and may be evicted. A producer's name and sequence are the
// client's own, so they outlive both, and the group never forgets one unless it is told to. It keeps only
// the latest write of each. Their rows are in producer_rows.go.
//
// Invariant: a producer's row and the keys that its write changed are written by one request, or neither is.

const (
	// MaxProducerName is the length of a producer's longest name.
	MaxProducerName = 128
	// maxProducerResponse bounds the encoded response to a producer's write.
	maxProducerResponse = 4 << 10
	// maxReleased bounds the keys that each comparison is looked for among.
	maxReleased = 128
)

// production is the current request's write, if that names a producer.
type production struct {
	// before is nil for a new name.
	before, after *pb.SavedProducer
	// guesses is the store's count when the request began: see salvage.go.
	guesses uint64
	// released is as in [pb.Producer].
	released [][]byte
}

// disowns reports whether a comparison is of a lock's key that the sender has given up.
func (p *production) disowns(c *pb.Compare) bool {
	return p != nil && len(c.RangeEnd) == 0 && slices.ContainsFunc(p.released, func(key []byte) bool { return bytes.Equal(key, c.Key) })
}

func isProducerName(name []byte) bool { return len(name) > 0 && len(name) <= MaxProducerName }

func validateProducer(r *pb.Request) pb.Error {
	writesKeys := r.GetPut() != nil || r.GetDeleteRange() != nil || r.GetAdd() != nil || writes(r.GetTxn())
	fenceFits := len(r.Producer.Released) <= maxReleased && (!r.Producer.Fenced || r.GetTxn() != nil && len(r.GetTxn().Failure) == 0)
	return unless(writesKeys && fenceFits && isProducerName(r.Producer.Name) && r.Producer.Sequence > 0, pb.Error_ERROR_INVALID_PRODUCER)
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

// beginProduction reports whether a producer's write is new. Otherwise it has filled in the response.
func (m *Machine) beginProduction(r *pb.Request, response *pb.Response) (isNew bool) {
	bare := pb.WrapRequest(productOf(r))
	m.chargeResponse(len(bare))
	sum, guesses := bare[len(bare)-pb.ChecksumSize:], m.store.Guesses()
	switch latest := m.producer(r.Producer.Name); {
	case latest != nil && !m.named.sameName(Owner(latest.Owner)):
		response.Error = pb.Error_ERROR_PRODUCER_TAKEN
	case r.Producer.Follows > latest.GetSequence() && m.store.Guesses() == guesses: // a row that a salvage cannot read proves nothing
		response.Error = pb.Error_ERROR_SEQUENCE_LOST
	case r.Producer.Sequence > latest.GetSequence():
		next := &pb.SavedProducer{Name: r.Producer.Name, Sequence: r.Producer.Sequence, Owner: uint64(m.named), RequestChecksum: sum}
		m.request.production = &production{latest, next, guesses, r.Producer.Released}
		return true
	case r.Producer.Sequence < latest.Sequence:
		response.Error = pb.Error_ERROR_SEQUENCE_PASSED
	case !bytes.Equal(sum, latest.RequestChecksum):
		response.Error = pb.Error_ERROR_SEQUENCE_REUSED
	case response.UnmarshalVT(latest.Response) != nil:
		*response = pb.Response{Error: pb.Error_ERROR_SEQUENCE_PASSED}
	default:
		response.Duplicate, response.FirstHeader = true, response.Header
	}
	return false
}

// prepareProduction fails a write that has run, while it can still be rolled back, if its response cannot be kept.
func (m *Machine) prepareProduction(p *production, response *pb.Response) {
	if m.touchedLoss(p.guesses) {
		m.replay.doubted = true // the response may be wrong, and a duplicate would get it
	}
	if m.failed() {
		return
	}
	kept := &pb.Response{Header: &pb.Header{Epoch: uint64(m.meta.epoch), Index: uint64(m.revision())}, Result: response.Result}
	if kept.SizeVT() > maxProducerResponse {
		m.fail(pb.Error_ERROR_RESPONSE_TOO_LARGE)
		return
	}
	p.after.Response, _ = kept.MarshalVT()
	growth := ProducerBytes(p.after) - ProducerBytes(p.before)
	if growth <= 0 {
		return
	}
	if m.meta.dataBytes+growth > m.request.dataBytesBefore {
		m.requireRoom(growth, 0)
	}
	m.requireProducerRoom(growth)
}

// commitProduction goes with the commit of the write's changes.
func (m *Machine) commitProduction(p *production) {
	if p.before.GetOwner() != p.after.Owner || ProducerBytes(p.before) != ProducerBytes(p.after) {
		m.countProducer(p.before, -1)
		m.countProducer(p.after, +1)
	}
	m.saveProducer(producers, p.after)
}

func (m *Machine) listProducers(name []byte) *pb.ProducerListResponse {
	response, rows := new(pb.ProducerListResponse), producers.all()
	if len(name) > 0 {
		rows = producers.between(name, nil)
	}
	m.eachProducer(rows, func(p *pb.SavedProducer) bool {
		if m.client.sees(Owner(p.Owner)) {
			response.Producers = append(response.Producers, &pb.Producer{Name: m.keep(p.Name), Sequence: p.Sequence})
			return m.reserve(len(p.Name))
		}
		if len(name) > 0 {
			m.fail(pb.Error_ERROR_PRODUCER_TAKEN)
		}
		return m.withinLimit()
	})
	return response
}

func (m *Machine) retireProducer(name []byte) *pb.ProducerRetireResponse {
	p := m.producer(name)
	switch {
	case p == nil || m.guessed(): // no roll-back would bring the row back
	case !m.client.sees(Owner(p.Owner)):
		m.fail(pb.Error_ERROR_PRODUCER_TAKEN)
	default:
		m.countProducer(p, -1)
		m.store.Delete(m.key(producers, name))
	}
	return &pb.ProducerRetireResponse{Found: p != nil}
}
