package kv

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// What a replay knows of a key in a lost range (see salvage.go) is in the key's row:
//
//	a tombstone  It is not live. An approximate replay trims no tombstone.
//	a trace      It is live, and the history has its last change. That gives all but its value and its lease.
//	a record     The replay has written it. Its version and creation are true if every lost key has a trace.
//	none         It is as in the checkpoint. So it is live if a lease has it, and is not if every lost key has a trace.
//
// The reset drops the traces, so no client sees one.

// traceStep is the step of a trace, which no change has. maxTraces bounds their number.
const traceStep, maxTraces = -1, 100_000

func (r *record) isTrace() bool    { return r.written.step == traceStep }
func (r *record) hasRow() bool     { return len(r.encoded) > 0 }
func (r *record) hasNoValue() bool { return !r.hasRow() || r.isTrace() }

// traceLostKeys begins a replay. It finds out how much is lost, by what the totals count and the store lacks, and makes the traces.
func (s *salvage) traceLostKeys() {
	s.store.StartMeter(s.host.Progress, repairWorkPerByte*s.store.Size())
	lacking, gaps := s.findGaps()
	s.replay.largest = min(max(lacking.dataBytes, 0), MaxRequestBytes) + headBytes
	s.replay.untraced = lacking.keys
	traces := s.lastChangesIn(gaps)
	for _, key := range slices.Sorted(maps.Keys(traces)) {
		if found := s.keys.latest([]byte(key)); !found.hasRow() {
			trace := traces[key]
			s.store.Put(s.key(records, []byte(key)), trace.appendHead(nil))
			s.replay.untraced--
		}
	}
	s.replay.guesses = s.store.Guesses()
}

// findGaps returns the totals of the lost keys, and in order the spans between two live keys in which they lie.
func (s *salvage) findGaps() (lacking totals, gaps []span) {
	lacking = s.meta.totals
	lacking.dataBytes -= lacking.leases * keyOverhead
	guesses, last := s.store.Guesses(), []byte(nil)
	reach := func(key []byte) {
		if s.store.Guesses() != guesses {
			gaps, guesses = append(gaps, span{append(bytes.Clone(last), 0), bytes.Clone(key)}), s.store.Guesses()
		}
		last = append(last[:0], key...)
	}
	s.scan(records.all(), func(stored, encoded []byte) bool {
		found := decodeRecord(encoded)
		lacking.count(stored[1:], &found, -1)
		reach(stored)
		return true
	})
	reach(records.all().to)
	return lacking, gaps
}

// lastChangesIn returns traces of the keys in some gaps whose last change left them live.
func (s *salvage) lastChangesIn(gaps []span) map[string]record {
	traces, guesses := map[string]record{}, s.store.Guesses()
	forgetIfLost := func() {
		if s.store.Guesses() != guesses { // the lost pages may have had later changes
			clear(traces)
			guesses = s.store.Guesses()
		}
	}
	// What is compacted may be from before a restore, which changes keys without any history.
	s.scan(span{pages.append(nil, s.meta.compacted+1), pages.all().to}, func(_, items []byte) bool {
		forgetIfLost()
		return eachItem(items, func(n historyItem) bool {
			stored := s.key(records, n.key)
			i := sort.Search(len(gaps), func(i int) bool { return bytes.Compare(stored, gaps[i].to) < 0 })
			if i == len(gaps) || bytes.Compare(stored, gaps[i].from) < 0 || n.at.revision <= s.meta.compacted {
				return true
			}
			if delete(traces, string(n.key)); n.size != 0 && len(traces) < maxTraces {
				trace := record{written: moment{n.at.revision, traceStep}, created: n.at.revision, version: 1}
				if before := decodeRecord(n.before); before.live() {
					trace.created, trace.version = before.created, before.version+1
				} else if before.written.revision == n.at.revision { // a put anew, which may have named its creation
					return true
				}
				traces[string(n.key)] = trace
			}
			return true
		})
	})
	forgetIfLost()
	return traces
}

// knowsValue reports whether a row gives a key's true value and lease, or shows that it has none.
func (s *salvage) knowsValue(found *record) bool {
	return !found.hasNoValue() || !found.hasRow() && s.replay.untraced == 0
}

// decides reports whether a comparison with the row of a lost key has its true outcome.
func (s *salvage) decides(c *pb.Compare, found *record) bool {
	var low, high int64
	switch {
	case found.isTrace():
		return c.Target != pb.CompareTarget_COMPARE_TARGET_VALUE && c.Target != pb.CompareTarget_COMPARE_TARGET_LEASE
	case !found.live() || s.replay.untraced == 0:
		return s.knowsValue(found)
	case c.Target == pb.CompareTarget_COMPARE_TARGET_CREATE:
		low, high = 1, found.created
	case c.Target == pb.CompareTarget_COMPARE_TARGET_VERSION:
		low, high = found.version, math.MaxInt64
	}
	return low == high || c.Number < low || c.Number > high
}
