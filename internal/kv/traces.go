package kv

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sort"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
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

func isTrace(r *Record) bool    { return r.Written.Step == traceStep }
func hasRow(r *Record) bool     { return len(r.Encoded) > 0 }
func hasNoValue(r *Record) bool { return !hasRow(r) || isTrace(r) }

// traceLostKeys begins a replay. It finds out how much is lost, by what the totals count and the store lacks, and makes the traces.
func (s *salvage) traceLostKeys() {
	s.store.StartMeter(s.host.Progress, repairWorkPerByte*s.store.Size())
	lacking, gaps := s.findGaps()
	s.replay.largest = min(max(lacking.dataBytes, 0), MaxRequestBytes) + headBytes
	s.replay.untraced = lacking.keys
	traces := s.lastChangesIn(gaps)
	for _, key := range slices.Sorted(maps.Keys(traces)) {
		if found := s.keys.latest([]byte(key)); !hasRow(&found) {
			trace := traces[key]
			s.store.Put(s.key(records, []byte(key)), trace.AppendHead(nil))
			s.replay.untraced--
		}
	}
	s.replay.guesses = s.store.Guesses()
}

// findGaps returns the totals of the lost keys, and in order the spans between two live keys in which they lie.
func (s *salvage) findGaps() (lacking totals, gaps []span) {
	lacking = s.meta.totals
	lacking.dataBytes -= lacking.leases * KeyOverhead
	guesses, last := s.store.Guesses(), []byte(nil)
	reach := func(key []byte) {
		if s.store.Guesses() != guesses {
			gaps, guesses = append(gaps, span{append(bytes.Clone(last), 0), bytes.Clone(key)}), s.store.Guesses()
		}
		last = append(last[:0], key...)
	}
	s.scan(records.all(), func(stored, encoded []byte) bool {
		found := DecodeRecord(encoded)
		lacking.count(stored[1:], &found, -1)
		reach(stored)
		return true
	})
	reach(records.all().to)
	return lacking, gaps
}

// lastChangesIn returns traces of the keys in some gaps whose last change left them live.
func (s *salvage) lastChangesIn(gaps []span) map[string]Record {
	traces, guesses := map[string]Record{}, s.store.Guesses()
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
			if i == len(gaps) || bytes.Compare(stored, gaps[i].from) < 0 || n.at.Revision <= s.meta.compacted {
				return true
			}
			if delete(traces, string(n.key)); n.size != 0 && len(traces) < maxTraces {
				trace := Record{Written: Moment{Revision: n.at.Revision, Step: traceStep}, Created: n.at.Revision, Version: 1}
				if before := DecodeRecord(n.before); before.Live() {
					trace.Created, trace.Version = before.Created, before.Version+1
				} else if before.Written.Revision == n.at.Revision { // a put anew, which may have named its creation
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
func (s *salvage) knowsValue(found *Record) bool {
	return !hasNoValue(found) || !hasRow(found) && s.replay.untraced == 0
}

// decides reports whether a comparison with the row of a lost key has its true outcome.
func (s *salvage) decides(c *pb.Compare, found *Record) bool {
	var low, high int64
	switch {
	case isTrace(found):
		return c.Target != pb.CompareTarget_COMPARE_TARGET_VALUE && c.Target != pb.CompareTarget_COMPARE_TARGET_LEASE
	case !found.Live() || s.replay.untraced == 0:
		return s.knowsValue(found)
	case c.Target == pb.CompareTarget_COMPARE_TARGET_CREATE:
		low, high = 1, found.Created
	case c.Target == pb.CompareTarget_COMPARE_TARGET_VERSION:
		low, high = found.Version, math.MaxInt64
	}
	return low == high || c.Number < low || c.Number > high
}
