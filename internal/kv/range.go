package kv

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// visitor is shown live records, in bytes that are the store's, until it returns false.
type visitor func(key []byte, found record) bool

func (m *Machine) eachCurrent(key, end []byte, visit visitor) {
	if len(end) == 0 {
		if found := m.current(key); m.spend(1, len(found.encoded)/8) && found.live() {
			visit(key, found)
		}
		return
	}
	m.scan(records.between(key, end), func(stored, encoded []byte) bool {
		found := decodeRecord(encoded)
		return m.spend(1, len(encoded)/8) && (!found.live() || visit(stored[1:], found))
	})
}

// export copies a record into the response. It is nil unless the record is live.
func (m *Machine) export(key []byte, r *record) *pb.KeyValue {
	if !r.live() || !m.reserve(len(key)+len(r.value)) {
		return nil
	}
	kv := r.keyValue(m.keep(key))
	kv.Value = m.keep(r.value)
	return kv
}

func (m *Machine) rangeKeys(r *pb.RangeRequest) *pb.RangeResponse {
	s := newSelection(r)
	visit := func(key []byte, found record) bool {
		taken := s.offer(key, &found)
		overfull := s.bytes > m.request.room && (r.Limit <= 0 || int64(len(s.kvs)) <= r.Limit)
		if overfull {
			m.fail(pb.Error_ERROR_TOO_MUCH_WORK)
		}
		return !overfull && (!taken || m.spend(lookupWork/2, 0)) && !(r.SkipCount && s.full())
	}
	switch {
	case r.Revision <= 0 || r.Revision == m.revision():
		m.eachCurrent(r.Key, r.RangeEnd, visit)
	case m.requireRevision(r.Revision):
		m.eachPast(r.Key, r.RangeEnd, r.Revision, visit)
	}
	if m.failed() {
		return nil
	}
	if s.prune(); !m.reserve(int(s.bytes)) {
		return nil
	}
	response := &pb.RangeResponse{Kvs: s.kvs, More: s.more}
	if !r.SkipCount {
		response.Count = s.count
	}
	for _, kv := range s.kvs {
		if r.KeysOnly {
			kv.Value = nil
		} else {
			kv.Value = m.keep(kv.Value)
		}
		kv.Key = m.keep(kv.Key)
	}
	return response
}

// requireRevision fails the request unless a revision can be read.
func (m *Machine) requireRevision(revision int64) bool {
	if revision > m.revision() {
		m.fail(pb.Error_ERROR_FUTURE_REVISION)
	} else if revision < m.meta.compacted {
		m.fail(pb.Error_ERROR_COMPACTED)
	}
	return !m.failed()
}

// selection filters, sorts and limits the keys that it is offered in key order,
// and holds little more than the limit however many there are.
type selection struct {
	*pb.RangeRequest
	// stopsEarly means that keys after the first beyond the limit do not matter.
	stopsEarly bool

	kvs          []*pb.KeyValue // in bytes that are the store's
	count, bytes int64
	taken        int
	more         bool
}

func newSelection(r *pb.RangeRequest) selection {
	s := selection{RangeRequest: r}
	// Given a target but no order and no filter, etcd limits before it sorts.
	unfiltered := r.MinModRevision|r.MaxModRevision|r.MinCreateRevision|r.MaxCreateRevision == 0
	s.stopsEarly = s.inKeyOrder() || r.SortOrder == pb.SortOrder_SORT_ORDER_NONE && unfiltered
	return s
}

func (s *selection) inKeyOrder() bool {
	return s.SortTarget == pb.SortTarget_SORT_TARGET_KEY && s.SortOrder != pb.SortOrder_SORT_ORDER_DESCEND
}

func (s *selection) full() bool {
	return s.CountOnly || s.stopsEarly && s.Limit > 0 && int64(s.taken) > s.Limit
}

func (s *selection) offer(key []byte, r *record) (taken bool) {
	s.count++
	if s.full() ||
		!within(r.written.revision, s.MinModRevision, s.MaxModRevision) ||
		!within(r.created, s.MinCreateRevision, s.MaxCreateRevision) {
		return false
	}
	kv := r.keyValue(key)
	if s.KeysOnly && s.SortTarget != pb.SortTarget_SORT_TARGET_VALUE {
		kv.Lease = 0 // as in etcd, which answers these from its index
	}
	s.kvs = append(s.kvs, kv)
	s.taken++
	s.bytes += s.size(kv)
	if s.Limit > 0 && int64(len(s.kvs)/2-32) > s.Limit {
		s.prune()
	}
	return true
}

func within(revision, least, most int64) bool {
	return revision >= least && (most == 0 || revision <= most)
}

func (s *selection) size(kv *pb.KeyValue) int64 {
	if s.KeysOnly {
		return int64(keyOverhead + len(kv.Key))
	}
	return int64(keyOverhead + len(kv.Key) + len(kv.Value))
}

// prune sorts what it has, and drops what is beyond the limit.
func (s *selection) prune() {
	if !s.inKeyOrder() {
		target, descend := s.SortTarget, s.SortOrder == pb.SortOrder_SORT_ORDER_DESCEND
		slices.SortFunc(s.kvs, func(a, b *pb.KeyValue) int {
			order := compareBy(target, a, b)
			if descend {
				order = -order
			}
			return cmp.Or(order, bytes.Compare(a.Key, b.Key))
		})
	}
	if s.Limit > 0 && int64(len(s.kvs)) > s.Limit {
		for _, kv := range s.kvs[s.Limit:] {
			s.bytes -= s.size(kv)
		}
		s.kvs, s.more = s.kvs[:s.Limit], true
	}
}

func compareBy(target pb.SortTarget, a, b *pb.KeyValue) int {
	switch target {
	case pb.SortTarget_SORT_TARGET_VERSION:
		return cmp.Compare(a.Version, b.Version)
	case pb.SortTarget_SORT_TARGET_CREATE:
		return cmp.Compare(a.CreateRevision, b.CreateRevision)
	case pb.SortTarget_SORT_TARGET_MOD:
		return cmp.Compare(a.ModRevision, b.ModRevision)
	case pb.SortTarget_SORT_TARGET_VALUE:
		return bytes.Compare(a.Value, b.Value)
	}
	return bytes.Compare(a.Key, b.Key)
}
