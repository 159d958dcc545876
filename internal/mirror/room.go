package mirror

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// A busy group changes a page in pageEvery: twice what the load "grid" does at 50,000 ops/s.
	pageEvery = 250 * time.Millisecond
	// longestCall is what a call should take at most, however thin the link.
	longestCall = 3 * time.Second
	// callBetweenCuts is the same for one with a part of a base, while cuts can be restored. Two in a row are within slack.
	callBetweenCuts = 800 * time.Millisecond
	// A part grows by a page for each pagePerWait of the round trip. A larger one would gain little, and hold up a replica for longer.
	pagePerWait = 25 * time.Millisecond
)

// rooms says how large the next pieces may be, in the units of [kvapi.PageRoom]. One call is in flight, so a long round trip
// needs large pieces to fill the link. A thin link needs small ones, to end a call at all.
type rooms struct {
	// fits is how much the link is thought to carry in longestCall.
	fits float64
	part float64
	// took is how long the last call for changes took, and quickest the least for any since the base began.
	took, quickest time.Duration
}

// onBase is told after the call that opened one. Its first part is small, since the link may have become thin.
func (r *rooms) onBase() { r.part, r.quickest = kvapi.PageRoom/8, r.took }

// forChanges is enough for what a busy group writes between two calls, or no piece would reach the present.
func (r *rooms) forChanges() uint32 {
	return uint32(min(kvapi.PageRoom*max(r.took, cutEvery).Seconds()/pageEvery.Seconds(), r.fits))
}

func (r *rooms) forPart() uint32 {
	return uint32(min(r.part, kvapi.PageRoom*(1+r.quickest.Seconds()/pagePerWait.Seconds())))
}

// rescaled returns the room that would have made a call last as long as it should.
func rescaled(room uint32, took, should time.Duration) float64 {
	return min(max(float64(room)*min(should.Seconds()/max(took, time.Millisecond).Seconds(), 4), 1), kvapi.MostRoom)
}

// onChanges is told of each call that brought changes, and whether they filled their room.
func (r *rooms) onChanges(took time.Duration, full bool) {
	if full {
		r.fits = rescaled(r.forChanges(), took, r.aim(longestCall))
	}
	r.took, r.quickest = took, min(r.quickest, took)
}

func (r *rooms) onPart(took, should time.Duration) {
	r.part, r.quickest = rescaled(r.forPart(), took, r.aim(should)), min(r.quickest, took)
}

// aim leaves time for bytes, however long the round trip.
func (r *rooms) aim(should time.Duration) time.Duration { return max(should, r.quickest*3/2) }

// onFailure is told of each call that failed. If that took long, its answer may have been too large for the link.
func (r *rooms) onFailure(took time.Duration) {
	if took > slack {
		r.fits, r.part = max(float64(r.forChanges())/8, 1), max(r.part/8, 1)
	}
}
