package httpapi

import (
	"bytes"
	"cmp"
	"math"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A list has defaultLimit keys, unless it asks for up to maxLimit.
const defaultLimit, maxLimit = 1000, 10_000

// A list ends early at pageBytes, which JSON can make six times as long. The C client takes 64 MiB.
const pageBytes = 8 << 20

func (f *fields) key() []byte { return f.bytes("key", 1, kvapi.MaxKeyBytes) }

// prefix returns the key and the range's end that span it.
func (f *fields) prefix(shortest int) (key, end []byte) {
	prefix := string(f.bytes("prefix", shortest, kvapi.MaxKeyBytes))
	return []byte(max(prefix, "\x00")), []byte(max(pb.PrefixEnd(prefix), "\x00"))
}

// span is for a call that takes either a key or a prefix.
func (f *fields) span(shortestPrefix int) (key, end []byte) {
	if !f.hasBytes("prefix") {
		return f.key(), nil
	}
	if f.hasBytes("key") {
		f.complain("key", "and prefix exclude each other")
	}
	return f.prefix(shortestPrefix)
}

func rangeOf(r *pb.RangeRequest) *pb.Request { return &pb.Request{Op: &pb.Request_Range{Range: r}} }

func get(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request { return rangeOf(&pb.RangeRequest{Key: f.key(), SkipCount: true}) })
	return func(o object) object {
		found := response.GetRange().GetKvs()
		if o = o.flag("found", len(found) > 0); len(found) > 0 {
			o = o.entry(found[0])
		}
		return o
	}, err
}

func list(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		r := &pb.RangeRequest{SkipCount: true, MayEndEarly: true}
		r.Key, r.RangeEnd = f.prefix(0)
		r.Limit, r.Revision = cmp.Or(f.optional("limit", maxLimit), defaultLimit), f.optional("at", math.MaxInt64)
		if f.hasBytes("after_key") {
			if next := append(f.bytes("after_key", 0, kvapi.MaxKeyBytes), 0); bytes.Compare(next, r.Key) > 0 {
				r.Key = next
			}
		}
		return rangeOf(r)
	})
	found, taken := response.GetRange().GetKvs(), 0
	for size := 0; taken < len(found) && size < pageBytes; taken++ {
		size += len(found[taken].Key) + len(found[taken].Value)
	}
	return func(o object) object {
		return array(o, "entries", found[:taken], object.entry).flag("more", response.GetRange().GetMore() || taken < len(found))
	}, err
}

func epochsAfter(epoch uint64) *pb.Request {
	return &pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: epoch}}}
}

func epochs(c *call) (members, error) {
	response, err := c.relay(func(f *fields) *pb.Request {
		if !f.has("after") {
			return epochsAfter(0)
		}
		return epochsAfter(f.unsigned("after", 0))
	})
	return func(o object) object { return o.epochs(response) }, err
}

func (o object) epochs(response *pb.Response) object {
	return array(o, "epochs", response.GetEpochs().GetEpochs(), func(o object, e *pb.Epoch) object {
		o = stamp{e.Epoch, e.Index}.members(o).unsigned("previous_epoch", e.PreviousEpoch).unsigned("previous_index", e.PreviousIndex)
		o = o.flag("lossy", e.Lossy).flag("roll_call", e.RollCall).unsigned("last_index", e.LastIndex)
		o = array(o, "lost_keys", e.LostKeys, func(o object, r *pb.KeyRange) object { return o.bytes("start", r.Start).bytes("end", r.End) })
		return o.flag("lost_leases", e.LostLeases).flag("lost_producers", e.LostProducers).flag("restored", e.Restore.GetComplete())
	})
}
