package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Reach is a guess at what some requests will touch in the store. A cold store reads ahead by it, and
// a request waits by it for the disk. It decides no answer.
type Reach struct {
	// Keys has the keys, and the first of each range.
	Keys [][]byte
	// Ranges has the bounds of those ranges that a write may go through. Unlike a read, it cannot be put off half way.
	Ranges [][2][]byte
	// Writes is set by [ReachOf] unless the request only gets a key or a range.
	Writes bool
	// Scans is set by [ReachOf] if such a read goes through all of a range, if only to count it. Ranges then has that.
	Scans bool
}

// HistoryBounds returns where history lies in the store. Entries trim it from its start, and few requests read it.
func HistoryBounds() (from, to []byte) { return pages.all().from, pages.all().to }

// ReachOf returns the reach of a wrapped request.
func ReachOf(wrapped []byte) (reach Reach) {
	r, _ := pb.UnwrapRequest(wrapped)
	EachKey(r, reach.add)
	reach.addProducer(r)
	get := r.GetRange()
	reach.Writes, reach.Scans = get == nil, len(get.GetRangeEnd()) > 0 && (!get.SkipCount || get.Limit <= 0)
	if reach.Scans {
		reach.add(get.Key, get.RangeEnd)
	}
	return reach
}

// AddWrites adds the writes in a batch.
func (h *Reach) AddWrites(data []byte) {
	for r := range Writes(data) {
		EachKey(r, h.add)
		h.addProducer(r)
	}
}

// AddReads adds the first key of each read in a batch.
func (h *Reach) AddReads(data []byte) {
	for _, wrapped := range Requests(data) {
		r, _ := pb.UnwrapRequest(wrapped)
		h.add(r.GetRange().GetKey(), nil)
	}
}

func (h *Reach) addProducer(r *pb.Request) {
	if p := r.GetProducer(); p != nil {
		h.Keys = append(h.Keys, append(producers.append(nil), p.Name...))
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
