package cli

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// Two states do not show a key that came and went between them. The group's history does, and where that has been
// compacted, the mirror's pieces.

// A touch is a key's latest change. A mirror knows of a deletion only that it lies between two indexes.
type touch struct{ earliest, latest uint64 }

// touches are the changes to a prefix after some stamp.
type touches struct {
	keys map[string]touch
	// Those up to reached are all there, and none above last is wanted.
	reached client.Stamp
	last    uint64
	// onlyDeletions is enough where the keys that exist tell their own indexes.
	onlyDeletions bool
	// broken says that neither history goes on from reached.
	broken bool
}

const endless = math.MaxUint64

func (t *touches) note(key string, deleted bool, when touch) {
	if when.earliest <= t.last && when.latest > t.keys[key].latest && (deleted || !t.onlyDeletions) {
		t.keys[key] = when
	}
}

// trace reads t to its end, or to the present. The cut must be no later than its start.
func (v *reversion) trace(t *touches, cut *mirror.Moment) error {
	err := v.traceGroup(t)
	if errors.Is(err, client.ErrCompacted) {
		if err = v.traceMirror(t, cut); err == nil {
			err = v.traceGroup(t)
		}
	}
	if t.broken = errors.Is(err, client.ErrCompacted); t.broken {
		return nil
	}
	return err
}

func (v *reversion) traceGroup(t *touches) error {
	rangeEnd := []byte(max(pb.PrefixEnd(v.prefix), "\x00"))
	for step := int64(0); t.reached.Index < t.last; {
		response, err := v.Ask(v.ctx, &pb.Request{Op: &pb.Request_History{History: &pb.HistoryRequest{
			Key: []byte(v.prefix), RangeEnd: rangeEnd, Epoch: t.reached.Epoch, StartRevision: int64(t.reached.Index) + 1,
			InPieces: true, StartStep: step, Effort: 4,
		}}})
		if err != nil {
			return err
		}
		history := response.GetHistory()
		for _, event := range history.GetEvents() {
			index := uint64(event.GetKv().GetModRevision())
			t.note(string(event.GetKv().GetKey()), event.Type == pb.EventType_EVENT_TYPE_DELETE, touch{index, index})
		}
		t.reached, step = client.Stamp{Epoch: response.GetHeader().GetEpoch(), Index: uint64(history.GetNextRevision() - 1)}, history.GetNextStep()
		if t.reached.Index >= response.GetHeader().GetIndex() {
			break
		} else if len(history.GetUnswept()) > 0 {
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

func (v *reversion) traceMirror(t *touches, cut *mirror.Moment) error {
	after, prefix := t.reached.Index, []byte(v.prefix)
	// An ending names no key, so it takes the lease of each to tell what it deletes.
	leases, keys := map[string]int64{}, v.before
	if cut != v.to.cut {
		keys = v.after
	}
	for key, entry := range keys {
		leases[key] = int64(entry.Lease)
	}
	reader, err := v.from.readerOf(v.run, cut, toChange)
	if err != nil {
		return err
	}
	for piece, err := range cut.Changes(reader) {
		if err = cmp.Or(err, v.ctx.Err()); err != nil {
			return err
		}
		within := touch{uint64(piece.From.GetRevision()), uint64(piece.To.GetRevision())}
		if piece.To.GetStep() == 0 {
			within.latest--
		}
		note := func(key string, deleted bool, when touch) {
			if deleted {
				delete(leases, key)
			}
			if when.latest > after {
				t.note(key, deleted, when)
			}
		}
		for _, e := range piece.Endings { // The piece's pairs are as they were after these.
			for key, lease := range leases {
				if e.Lease != 0 && lease == e.Lease || e.Lease == 0 && kvapi.InRange([]byte(key), e.Key, e.RangeEnd) {
					note(key, true, touch{uint64(e.Revision), uint64(e.Revision)})
				}
			}
		}
		for _, kv := range piece.Kvs {
			if bytes.HasPrefix(kv.Key, prefix) {
				leases[string(kv.Key)] = kv.Lease
				note(string(kv.Key), kv.Version == 0, within)
			}
		}
		if piece.Cut != nil && within.latest > after {
			if t.reached = (client.Stamp{Epoch: piece.To.GetEpoch(), Index: piece.To.GetIndex()}); t.reached.Index >= t.last {
				break
			}
		}
	}
	return nil
}
