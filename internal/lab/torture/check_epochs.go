package torture

import (
	"maps"
	"slices"
)

// newEpochs returns the first reply of each epoch after the run's first.
func (r *Record) newEpochs() []*Op {
	var firsts []*Op
	for _, op := range byReturn(r.where(func(o *Op) bool { return o.answered() && o.Epoch != r.FirstEpoch })) {
		if !slices.ContainsFunc(firsts, func(first *Op) bool { return first.Epoch == op.Epoch }) {
			firsts = append(firsts, op)
		}
	}
	return firsts
}

// episodeOf returns the latest episode that had begun when a reply came, or an empty one.
func (r *Record) episodeOf(op *Op) episode {
	for _, e := range r.episodes() {
		if e.start <= op.Return && op.Return < e.next {
			return e
		}
	}
	return episode{}
}

// An opening is a new epoch, and the first reply in it or after it. It may not have served.
type opening struct {
	epoch uint64
	first *Op
}

func (r *Record) openings() (all []opening) {
	firsts := r.newEpochs()
	epochs := slices.Collect(maps.Keys(r.ByRollCall))
	for _, first := range firsts {
		epochs = append(epochs, first.Epoch)
	}
	slices.Sort(epochs)
	for _, epoch := range slices.Compact(epochs) {
		if i := slices.IndexFunc(firsts, func(first *Op) bool { return first.Epoch >= epoch }); i >= 0 {
			all = append(all, opening{epoch, firsts[i]})
		}
	}
	return all
}

// histories holds the epochs that excuse loss, in order. Each begins a history, which the epochs after it continue.
type histories []uint64

// histories counts a roll call's epoch only if a majority was corrupt.
func (r *Record) histories() (starts histories) {
	for _, o := range r.openings() {
		if !r.ByRollCall[o.epoch] || len(r.episodeOf(o.first).corrupt) > r.Replicas/2 {
			starts = append(starts, o.epoch)
		}
	}
	return starts
}

// of numbers the history that an epoch belongs to. The run begins in history 0.
func (h histories) of(epoch uint64) int {
	number, _ := slices.BinarySearch(h, epoch+1)
	return number
}

type keyInHistory struct {
	key     string
	history int
}

func (h histories) byKey(o *Op) keyInHistory { return keyInHistory{o.Key, h.of(o.Epoch)} }

func checkEpochs(r *Record, v *Verdict) {
	v.Checked = len(r.where((*Op).answered))
	seen := map[*Op]bool{} // resets with no reply between them count as one
	rollCalls := 0
	for _, o := range r.openings() {
		if r.ByRollCall[o.epoch] {
			rollCalls++
		} else {
			seen[o.first] = true
		}
	}
	if want := r.Expect.NewEpochs; want != nil {
		// A reset that came and went between two replies counts too. The replicas count every epoch.
		if resets := r.growth(func(s Sample) uint64 { return s.Resets }); len(seen) != *want || slices.Max(resets) > uint64(*want+rollCalls) {
			v.fail("want %d new epochs; clients saw %d, and the replicas counted %v with %d roll calls", *want, len(seen), resets, rollCalls)
		}
		return
	}
	for first := range seen {
		if corrupt := len(r.episodeOf(first).corrupt); corrupt <= r.Replicas/2 && (!r.Expect.GivesUp || corrupt == 0) {
			v.fail("no corrupt majority explains the new epoch of %v", first)
		}
	}
}

func checkRollCalls(r *Record, v *Verdict) {
	v.Checked = len(r.where((*Op).answered))
	recorded, served := 0, 0
	for _, o := range r.openings() {
		if !r.ByRollCall[o.epoch] {
			continue
		}
		if recorded++; o.first.Epoch == o.epoch {
			served++
		}
		if voters := r.Replicas - len(r.episodeOf(o.first).voteless); voters > r.Replicas/2 {
			v.fail("%d replicas had kept their votes, yet a roll call opened epoch %d", voters, o.epoch)
		}
	}
	// A roll call may be repeated before it serves, and the next blackout may come before any reply.
	if want := r.Expect.RollCalls; want != nil && (served > *want || recorded < *want) {
		v.fail("want %d roll calls; the group recorded %d, and clients saw %d", *want, recorded, served)
	}
}
