package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// sightings is what the mixed clients' answers say of their keys. Every answer says that some keys were
// there, or were not, through some revisions. Within an epoch no two may disagree about a key at a revision,
// and a later epoch must agree with them as far as its record vouches.
type sightings struct {
	seen []sighting
	// ended has an index by which a lease was gone, for each epoch.
	ended   map[stamp]int64
	records map[uint64]*pb.Epoch
}

func newSightings() sightings {
	return sightings{ended: map[stamp]int64{}, records: map[uint64]*pb.Epoch{}}
}

// sighting says that from one revision to another a range had some keys. If it is whole, the range had no others.
type sighting struct {
	epoch      uint64
	from, to   int64
	first, end []byte
	kvs        []*pb.KeyValue
	whole      bool
	// valueless is set if kvs do not say what the values and the leases were.
	valueless bool
	at        time.Duration
}

// spell is a sighting of one key. kv is nil if it was not there.
type spell struct {
	from, to int64
	kv       *pb.KeyValue
	*sighting
}

func (s spell) String() string {
	what := "missing"
	if s.kv != nil {
		what = fmt.Sprintf("%.8q of revision %d", s.kv.Value, s.kv.ModRevision)
	}
	return fmt.Sprintf("%s from %d to %d (by an answer of epoch %d at %.4fs)", what, s.from, s.to, s.epoch, s.at.Seconds())
}

// lesson takes the sightings from one answer.
type lesson struct {
	*mix
	epoch uint64
	index int64
}

func (l lesson) note(s sighting) {
	s.epoch, s.at = l.epoch, l.now
	l.seen = append(l.seen, s)
}

func (m *mix) noteEnded(lease int64, e *exchange) {
	at := stamp{e.epoch(), uint64(lease)}
	if m.counts(e) {
		m.ended[at] = min(cmp.Or(m.ended[at], e.index()), e.index())
	}
}

func (m *mix) learn(e *exchange) {
	header := m.firstHeader(e)
	if !e.ok() || header == nil {
		return
	}
	l := lesson{m, header.Epoch, int64(header.Index)}
	switch request, response := e.request, e.response; request.Op.(type) {
	case *pb.Request_Range:
		l.ofRange(request.GetRange(), response.GetRange(), l.index)
	case *pb.Request_Put:
		l.ofPut(request.GetPut(), response.GetPut())
	case *pb.Request_DeleteRange:
		l.ofDeletion(request.GetDeleteRange(), response.GetDeleteRange())
	case *pb.Request_Txn:
		l.ofTxn(request.GetTxn(), response.GetTxn(), true)
	case *pb.Request_History:
		l.ofEvents(response.GetHistory())
	case *pb.Request_Epochs:
		for _, record := range response.GetEpochs().GetEpochs() {
			m.records[record.Epoch] = record
		}
	}
}

func (l lesson) ofRange(r *pb.RangeRequest, found *pb.RangeResponse, revision int64) {
	revision = cmp.Or(r.Revision, revision)
	l.note(sighting{from: revision, to: revision, first: r.Key, end: r.RangeEnd, kvs: found.Kvs, whole: !found.More && !r.CountOnly, valueless: r.KeysOnly})
}

func (l lesson) ofPut(r *pb.PutRequest, response *pb.PutResponse) {
	if r.PrevKv && response != nil {
		l.ofPrevious(r.Key, response.PrevKv, l.index)
	}
	kv := &pb.KeyValue{Key: r.Key, Value: r.Value, Lease: r.Lease, ModRevision: l.index}
	l.note(sighting{to: l.index, kvs: []*pb.KeyValue{kv}, valueless: r.IgnoreValue || r.IgnoreLease})
}

// ofPrevious takes a key as it was just before a revision, or nil.
func (l lesson) ofPrevious(key []byte, kv *pb.KeyValue, revision int64) {
	s := sighting{from: revision - 1, to: revision - 1, first: key, whole: true}
	if kv != nil {
		s.kvs = append(s.kvs, kv)
	}
	l.note(s)
}

func (l lesson) ofDeletion(r *pb.DeleteRangeRequest, response *pb.DeleteRangeResponse) {
	l.note(sighting{to: l.index - 1, kvs: response.GetPrevKvs()})
	l.note(sighting{from: l.index, to: l.index, first: r.Key, end: r.RangeEnd, whole: true})
}

// ofTxn relies on the rule that a transaction writes no key twice. It learns only from reads that precede every write.
func (l lesson) ofTxn(r *pb.TxnRequest, response *pb.TxnResponse, outer bool) {
	ops, unwritten := r.Failure, outer
	if response.Succeeded {
		ops = r.Success
	}
	for i, op := range ops {
		var result *pb.Result
		if !r.Terse {
			result = response.Results[i]
		}
		switch unwritten = unwritten && op.GetRange() != nil; {
		case unwritten:
			l.ofRange(op.GetRange(), result.GetRange(), result.Revision)
		case op.GetPut() != nil:
			l.ofPut(op.GetPut(), result.GetPut())
		case op.GetDeleteRange() != nil:
			l.ofDeletion(op.GetDeleteRange(), result.GetDeleteRange())
		case op.GetTxn() != nil:
			l.ofTxn(op.GetTxn(), result.GetTxn(), false)
		}
	}
	if outer && len(r.Compare) > 0 {
		if kvs := response.Results[0].GetRange().Kvs; holdsForAll(r.Compare[0], kvs) != response.Succeeded {
			l.fail("a transaction takes the wrong branch: %v finds %v", r.Compare[0], kvs)
		}
	}
}

func holdsForAll(c *pb.Compare, kvs []*pb.KeyValue) bool {
	if len(kvs) == 0 {
		if c.Target == pb.CompareTarget_COMPARE_TARGET_VALUE {
			return false
		}
		kvs = []*pb.KeyValue{{}}
	}
	return !slices.ContainsFunc(kvs, func(kv *pb.KeyValue) bool {
		order := [...]int{
			cmp.Compare(kv.Version, c.Number), cmp.Compare(kv.CreateRevision, c.Number), cmp.Compare(kv.ModRevision, c.Number),
			bytes.Compare(kv.Value, c.Value), cmp.Compare(kv.Lease, c.Number),
		}[c.Target]
		return ![...]bool{order == 0, order > 0, order < 0, order != 0}[c.Relation]
	})
}

// ofEvents takes each event to hold until the next of its key, so that a missing one shows.
func (l lesson) ofEvents(r *pb.HistoryResponse) {
	next := map[string]int64{}
	for _, event := range slices.Backward(r.Events) {
		key, revision := event.Kv.Key, event.Kv.ModRevision
		s := sighting{from: revision, to: cmp.Or(next[string(key)], r.NextRevision) - 1, first: key, whole: true}
		if event.Type == pb.EventType_EVENT_TYPE_PUT {
			s.kvs = append(s.kvs, event.Kv)
		}
		if next[string(key)] = revision; s.from <= s.to {
			l.note(s)
		}
		if event.PrevKv != nil {
			l.ofPrevious(key, event.PrevKv, revision)
		}
	}
}

func (m *mix) judgeKeys() {
	keys, byEpoch := map[string]bool{}, map[uint64][]*sighting{}
	for i := range m.seen {
		s := &m.seen[i]
		epoch := m.checker.judged(s.epoch)
		byEpoch[epoch] = append(byEpoch[epoch], s)
		for _, kv := range s.kvs {
			keys[string(kv.Key)] = true
		}
	}
	ended := map[stamp]int64{}
	for at, index := range m.ended {
		at.epoch = m.checker.judged(at.epoch)
		ended[at] = min(cmp.Or(ended[at], index), index)
	}
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		spells := map[uint64][]spell{}
		for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
			own := spellsOf([]byte(key), byEpoch[epoch])
			for _, s := range own {
				if gone, ok := ended[stamp{epoch, uint64(s.kv.GetLease())}]; ok && s.to >= gone {
					m.fail("a deleted key is seen: %s is %v, though its lease was gone by %d", key, s, gone)
				}
			}
			spells[epoch] = append(own, m.vouchedFor(epoch, spells)...)
			m.judgeKey(key, spells[epoch])
		}
	}
}

func spellsOf(key []byte, sightings []*sighting) (spells []spell) {
	for _, s := range sightings {
		if i := slices.IndexFunc(s.kvs, func(kv *pb.KeyValue) bool { return bytes.Equal(kv.Key, key) }); i >= 0 {
			spells = append(spells, spell{s.kvs[i].ModRevision, s.to, s.kvs[i], s})
		} else if s.whole && kvapi.InRange(key, s.first, s.end) {
			spells = append(spells, spell{s.from, s.to, nil, s})
		}
	}
	return spells
}

// vouchedFor returns the parts of earlier spells that an epoch's record says it has kept.
func (m *mix) vouchedFor(epoch uint64, earlier map[uint64][]spell) (kept []spell) {
	record := m.records[epoch]
	// A key of a lost range may be missing, which contradicts nothing. But an epoch that has lost the
	// rows of large deletions names every key, since those that were unswept are back.
	everyKey := func(r *pb.KeyRange) bool { return len(r.Start)+len(r.End) == 0 }
	if record == nil || record.Restore.GetComplete() || slices.ContainsFunc(record.LostKeys, everyKey) {
		return nil
	}
	for _, s := range earlier[m.checker.judged(record.PreviousEpoch)] {
		if s.to = min(s.to, int64(record.PreviousIndex)); s.from <= s.to {
			kept = append(kept, s)
		}
	}
	return kept
}

func (m *mix) judgeKey(key string, spells []spell) {
	slices.SortStableFunc(spells, func(a, b spell) int { return cmp.Compare(a.from, b.from) })
	var longest, valued spell
	for i, s := range spells {
		switch overlaps := i > 0 && s.from <= longest.to; {
		case overlaps && (s.kv == nil) != (longest.kv == nil):
			m.fail("a deleted key is seen, or a live one is not: %s is %v, and %v", key, longest, s)
		case overlaps && s.kv.GetModRevision() != longest.kv.GetModRevision():
			m.fail("a write is not seen: %s is %v, and %v", key, longest, s)
		case s.kv == nil || s.valueless:
		case valued.kv.GetModRevision() == s.from && (!bytes.Equal(valued.kv.Value, s.kv.Value) || valued.kv.Lease != s.kv.Lease):
			m.fail("one write has two values: %s is %v, and %v", key, valued, s)
		default:
			valued = s
		}
		if i == 0 || s.to > longest.to {
			longest = s
		}
	}
}
