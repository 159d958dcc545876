package httpapi

import (
	"math"
	"net/http"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The group knows a producer's duplicate by the checksum of its request, and keeps that on disk. So these translations
// must not change. Those of put, delete and add are the Go client's, so that a write can be repeated through either API.

var errFenced = &failure{http.StatusPreconditionFailed, "fenced", "fence", "the lock is no longer held with this token"}

// fence returns nil if the call has none.
func (f *fields) fence(then ...*pb.Op) *pb.Request {
	if fence := f.object("fence"); fence != nil {
		return queue.WhileHeld(fence.key(), fence.number("token", 1, math.MaxInt64), then...)
	}
	return nil
}

func (f *fields) producer() []byte { return f.bytes("producer", 1, kvapi.MaxProducerName) }

// An outcome is a whole response, or the result of the one operation behind a fence.
type outcome interface {
	GetDeleteRange() *pb.DeleteRangeResponse
	GetAdd() *pb.AddResponse
	GetTxn() *pb.TxnResponse
}

// write adds what all writes have: a fence, and a producer.
func (c *call) write(translate func(*fields) *pb.Op, show func(object, outcome) object) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		op := translate(f)
		request := f.fence(op)
		if request == nil {
			request = alone(op)
		}
		if txn := request.GetTxn(); txn != nil {
			txn.Lengthen()
		}
		if f.hasBytes("producer") || f.has("sequence") {
			request.Producer = &pb.Producer{Name: f.producer(), Sequence: f.unsigned("sequence", 1), Fenced: f.has("fence")}
			if f.has("follows") {
				request.Producer.Follows = f.unsigned("follows", 0)
			}
		}
		return request
	})
	var result outcome = response
	if err == nil && c.in.has("fence") {
		if !response.GetTxn().GetSucceeded() {
			return nil, errFenced
		}
		result = response.GetTxn().Results[0]
	}
	return func(o object) object {
		if o = show(o, result).flag("duplicate", response.Duplicate); response.Duplicate {
			o = o.object("first", stampOf(response.FirstHeader).members)
		}
		return o
	}, err
}

func alone(op *pb.Op) *pb.Request {
	switch kind := op.Op.(type) {
	case *pb.Op_Put:
		return &pb.Request{Op: &pb.Request_Put{Put: kind.Put}}
	case *pb.Op_DeleteRange:
		return &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: kind.DeleteRange}}
	case *pb.Op_Add:
		return &pb.Request{Op: &pb.Request_Add{Add: kind.Add}}
	}
	return &pb.Request{Op: &pb.Request_Txn{Txn: op.GetTxn()}}
}

func (f *fields) put() *pb.Op {
	put := &pb.PutRequest{Key: f.key(), Value: f.bytes("value", 0, kvapi.MaxRequestBytes), Lease: f.optional("lease", math.MaxInt64)}
	return &pb.Op{Op: &pb.Op_Put{Put: put}}
}

func put(c *call) (members, error) {
	return c.write((*fields).put, func(o object, _ outcome) object { return o })
}

func deleteKeys(c *call) (members, error) {
	return c.write(func(f *fields) *pb.Op {
		key, end := f.span(1)
		return &pb.Op{Op: &pb.Op_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
	}, func(o object, result outcome) object {
		return o.number("deleted", result.GetDeleteRange().GetDeleted())
	})
}

func add(c *call) (members, error) {
	return c.write(func(f *fields) *pb.Op {
		return &pb.Op{Op: &pb.Op_Add{Add: &pb.AddRequest{Key: f.key(), Delta: f.number("delta", math.MinInt64, math.MaxInt64)}}}
	}, func(o object, result outcome) object { return o.number("value", result.GetAdd().GetValue()) })
}

func compareAndSet(c *call) (members, error) {
	return c.write(func(f *fields) *pb.Op {
		put := f.put()
		key := put.GetPut().Key
		return &pb.Op{Op: &pb.Op_Txn{Txn: &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: key, Target: pb.CompareTarget_COMPARE_TARGET_MOD, Number: f.number("modified", 0, math.MaxInt64)}},
			Success: []*pb.Op{put},
			// With the value, the response might be too large for a producer.
			Failure: []*pb.Op{{Op: &pb.Op_Range{Range: &pb.RangeRequest{Key: key, KeysOnly: true}}}},
		}}}
	}, func(o object, result outcome) object {
		txn, modified := result.GetTxn(), int64(0)
		if step := txn.Results[0]; txn.Succeeded {
			modified = step.Revision
		} else if found := step.GetRange().GetKvs(); len(found) > 0 {
			modified = found[0].ModRevision
		}
		return o.flag("succeeded", txn.Succeeded).number("modified", modified)
	})
}

func listProducers(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		wanted := new(pb.ProducerListRequest)
		if f.hasBytes("producer") {
			wanted.Name = f.producer()
		}
		return &pb.Request{Op: &pb.Request_ProducerList{ProducerList: wanted}}
	})
	return func(o object) object {
		return array(o, "producers", response.GetProducerList().GetProducers(), func(o object, p *pb.Producer) object {
			return o.bytes("producer", p.Name).unsigned("sequence", p.Sequence)
		})
	}, err
}

func retireProducer(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		return &pb.Request{Op: &pb.Request_ProducerRetire{ProducerRetire: &pb.ProducerRetireRequest{Name: f.producer()}}}
	})
	return func(o object) object { return o.flag("found", response.GetProducerRetire().GetFound()) }, err
}
