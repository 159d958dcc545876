package main

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// The checks in this file compare replies with calls directly. So they also judge the moments
// around a reset that no watch saw, which the ledger's checks must pass over.

// A sighting is what one reply showed of a key. The KV is zero if the key was missing.
type sighting struct {
	key string
	KV
	by *Call
	at int64 // the index of the state that was shown: the reply's, or for what a put replaced the one before
}

// follows reports whether a sighting shows the same as an earlier one, or a write that was made since.
func (s sighting) follows(before sighting) bool { return s.KV == before.KV || s.Mod > before.at }

// permanent reports whether no call ever deletes a key: it is a receipt, a cold key, or a feeder's key a.
func permanent(key string) bool {
	return strings.HasPrefix(key, receipts) || strings.HasPrefix(key, cold) || strings.HasPrefix(key, watched) && strings.HasSuffix(key, "/a")
}

// sightings returns what replies showed of the current values of permanent keys, in the order of the states.
// Receipts that the final reading lacks are among them, if that reading was complete.
func (v *verdict) sightings() (all []sighting) {
	listed := map[string]bool{}
	for _, c := range v.answered {
		for i, op := range c.ran() {
			if c.Plain || i >= len(c.Results) || op.At != 0 || op.Do != "get" && op.Do != "put" {
				continue
			}
			result, at := c.Results[i], c.Index
			if op.Do == "put" {
				at--
			}
			for _, kv := range result.KVs {
				if permanent(kv.Key) {
					all = append(all, sighting{kv.Key, kv, c, at})
					listed[kv.Key] = listed[kv.Key] || c.Kind == "audit"
				}
			}
			if op.End == "" && len(result.KVs) == 0 && permanent(op.Key) {
				all = append(all, sighting{key: op.Key, by: c, at: at})
			}
			if c.Kind == "audit" && !result.More {
				for _, w := range v.answered {
					if key := w.firstKey(); w.Kind == "receipt" && w.wrote() && !listed[key] {
						all = append(all, sighting{key: key, by: c, at: at})
					}
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	return all
}

func (c *Call) firstKey() string {
	if len(c.Then) == 0 {
		return ""
	}
	return c.Then[0].Key
}

// puts indexes the calls that put permanent keys. Such puts are never in a transaction's Else.
type puts struct {
	byValue      map[[2]string]*Call // of any outcome, by key and value
	acknowledged map[string][]*Call  // by key, in the order of their indexes
}

func (v *verdict) puts() puts {
	p := puts{map[[2]string]*Call{}, map[string][]*Call{}}
	for _, c := range slices.SortedFunc(slices.Values(v.Calls), func(a, b *Call) int { return cmp.Compare(a.Index, b.Index) }) {
		for _, op := range c.Then {
			if op.Do != "put" || !permanent(op.Key) {
				continue
			}
			p.byValue[[2]string{op.Key, op.Value}] = c
			if c.Outcome == answered && !c.Failed {
				p.acknowledged[op.Key] = append(p.acknowledged[op.Key], c)
			}
		}
	}
	return p
}

// source returns the call whose value a sighting showed, or nil.
func (p puts) source(s sighting) *Call { return p.byValue[[2]string{s.key, s.Value}] }

// between returns the acknowledged puts of a key with indexes above from, up to and with to.
func (p puts) between(key string, from, to int64) []*Call {
	all := p.acknowledged[key]
	i := sort.Search(len(all), func(i int) bool { return all[i].Index > from })
	j := sort.Search(len(all), func(i int) bool { return all[i].Index > to })
	return all[i:max(i, j)]
}

// announcedBy reports whether an epoch no later than last says that it may have lost a write.
// It goes by each record as it was first seen, since clients act on that.
func (v *verdict) announcedBy(last int64, key string, s Stamp) bool {
	says := func(e Epoch) bool {
		return s.Epoch < e.Opened.Epoch && e.Opened.Epoch <= last && v.mayLose(e) && (s.Index > e.Previous.Index || e.LostKeys[key])
	}
	return slices.ContainsFunc(v.Announced, says) || slices.ContainsFunc(v.Epochs, func(e Epoch) bool {
		return says(e) && !slices.ContainsFunc(v.Announced, func(first Epoch) bool { return first.Opened == e.Opened })
	})
}

func (v *verdict) values(n *notes) {
	active := v.check("activity", "a read and a write were answered, so the record can show something")
	genuine := v.check("genuine", "a value that is read was written to that key before, by a call that was not refused and did not fail")
	timely := v.check("announced", "no reply lacks an earlier write, unless the reply's epoch or one before announced the loss")
	sightings, puts := v.sightings(), v.puts()
	read := slices.ContainsFunc(v.answered, func(c *Call) bool { return c.Kind == "kv" && c.Then[0].Do == "get" })
	active.that(read && len(puts.acknowledged) > 0, "no read or no write was answered")
	for _, s := range sightings {
		if s.KV != (KV{}) {
			w := puts.source(s)
			written := w != nil && w.Start <= s.by.End && w.Outcome != refused && !w.Failed
			genuine.that(written && s.Mod == cmp.Or(w.Index, s.Mod), "%v in %v was written by %v", s.KV, s.by, w)
			// No reply vouches for the revision of a write of unknown outcome. So whatever revision
			// a new epoch gives that write, it must not replace one that was sent over 30 s later.
			if written && w.Outcome == unknown {
				replaced := slices.ContainsFunc(puts.acknowledged[s.key], func(later *Call) bool {
					return later.Epoch < s.by.Epoch && later.Start > w.End+healWithin && !v.announcedBy(s.by.Epoch, s.key, later.Stamp)
				})
				timely.that(!replaced, "%v showed the value of %v, though %s was written much later", s.by, w, s.key)
			}
		}
		missed := slices.IndexFunc(puts.between(s.key, s.Mod, s.by.Index), func(w *Call) bool {
			return w != s.by && !v.announcedBy(s.by.Epoch, s.key, w.Stamp)
		})
		timely.that(missed < 0, "%v showed %s as %v, though it was written later", s.by, s.key, s.KV)
	}
	v.steady(sightings)
	v.restores(n, sightings, puts)
	v.exports(n, sightings, puts)
}

// steady holds each sighting against the one before. An epoch may keep or lose a write that it announced as lost, but not both.
func (v *verdict) steady(sightings []sighting) {
	check := v.check("steady", "a key reads the same until it is written again, or an epoch may have lost it")
	previous := map[string]sighting{}
	for _, s := range sightings {
		if before, seen := previous[s.key]; seen && v.history(before.by.Epoch) == v.history(s.by.Epoch) {
			check.that(s.follows(before), "%s was %v in %v, and then %v in %v", s.key, before.KV, before.by, s.KV, s.by)
		}
		previous[s.key] = s
	}
}

// guards judges a guard on revisions or on a value by the keys that the transaction's own reply shows.
// Such a transaction reads the guarded keys if it fails, and otherwise returns those that it replaces.
func (v *verdict) guards() {
	check := v.check("guards", "a guard holds or fails as the keys in its own reply say that it must")
	for _, c := range v.answered {
		if c.Kind != "kv" || c.If == nil || c.If.Below == 0 && c.If.Value == "" {
			continue
		}
		var shown []KV
		for _, r := range c.Results {
			shown = append(shown, r.KVs...)
		}
		check.that(c.If.fails(shown) == c.Failed, "%v", c)
	}
}

func (v *verdict) restores(n *notes, sightings []sighting, puts puts) {
	check := v.check("restores", "after a restore, every key is as it was at the backup's index")
	restored := map[int64]Epoch{}
	for _, e := range slices.Concat(v.Epochs, v.Announced) {
		if e.Restored.Index > 0 {
			restored[e.Opened.Epoch] = e
		}
	}
	due := 0
	for _, f := range n.faults {
		due += int(f.limits["restores"])
	}
	if due > 0 || len(restored) > 0 {
		check.that(len(restored) == due, "%d restores were complete, and %d were made", len(restored), due)
	}
	for _, s := range sightings {
		e, isRestore := restored[s.by.Epoch]
		if !isRestore || s.Mod > e.Opened.Index {
			continue
		}
		// The backup may lack a write that an earlier epoch had already lost.
		lacks := slices.ContainsFunc(puts.between(s.key, s.Mod, e.Restored.Index), func(w *Call) bool {
			return !v.announcedBy(e.Restored.Epoch, s.key, w.Stamp)
		})
		check.that(!lacks && s.Mod <= e.Restored.Index, "the backup is of %v, but %s came back as %v", e.Restored, s.key, s.KV)
	}
	for _, e := range restored {
		// An earlier epoch's announcement excuses nothing once a reply has shown what that epoch did with the key.
		saved := map[string]sighting{}
		for _, s := range sightings {
			if s.by.Index <= e.Restored.Index {
				saved[s.key] = s
			}
		}
		for _, s := range sightings {
			last, seen := saved[s.key]
			if seen && s.by.Epoch == e.Opened.Epoch && !v.announcedBy(e.Restored.Epoch, s.key, Stamp{last.by.Epoch, last.Mod}) {
				check.that(s.follows(last), "%s was %v before the backup, but came back as %v", s.key, last.KV, s.KV)
			}
		}
		if !check.that(v.covers(e.Restored.Index) && v.covers(e.Opened.Index), "no watch saw %v or %v", e.Restored, e.Opened) {
			continue
		}
		for _, key := range v.keys {
			was, is := v.get(key, e.Restored.Index), v.get(key, e.Opened.Index)
			check.that(was == is, "epoch %v opened with %v, but the backup had %v", e.Opened, is, was)
		}
	}
}

func (v *verdict) exports(n *notes, sightings []sighting, puts puts) {
	check := v.check("exports", "a write that the group gave up can be exported from the replicas that return")
	for _, f := range n.faults {
		if f.limits["exports"] == 0 {
			continue
		}
		lost := 0
		for _, s := range sightings {
			if s.by.Kind != "audit" || s.KV != (KV{}) {
				continue
			}
			if w := puts.acknowledged[s.key][0]; f.destroys(w.End) && w.Epoch == v.epochAt(f.begin) {
				lost++
				check.that(f.exported[s.key], "%s: %v", f.name, w)
			}
		}
		check.that(lost > 0, "%s: no write was given up", f.name)
	}
}

// epochAt returns the highest epoch that any client had at a moment.
func (v *verdict) epochAt(at Time) int64 {
	i := sort.Search(len(v.known), func(i int) bool { return v.known[i].Seen >= at })
	return v.known[max(0, i-1)].Epoch
}

func (v *verdict) counters() {
	check := v.check("counters", "each addition counts once, and one of unknown outcome at most once")
	adds, open := map[string][]*Call{}, map[string][]*Call{}
	for _, c := range v.Calls {
		if c.Kind != "kv" || c.Then[0].Do != "add" {
			continue
		}
		switch key := c.firstKey(); c.Outcome {
		case answered:
			adds[key] = append(adds[key], c)
		case unknown:
			open[key] = append(open[key], c)
		}
	}
	for key, calls := range adds {
		slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Index, b.Index) })
		slices.SortFunc(open[key], func(a, b *Call) int { return cmp.Compare(a.Start, b.Start) })
		var sum, epoch, used int64
		for _, c := range calls {
			begun := int64(sort.Search(len(open[key]), func(i int) bool { return open[key][i].Start > c.End }))
			extra, spare := c.Results[0].Count-sum-1, max(0, begun-used)
			// A new history may have lost additions.
			check.that(extra <= spare && (extra >= 0 || v.history(c.Epoch) != v.history(epoch)), "after %d, with %d of unknown outcome: %v", sum, spare, c)
			sum, epoch, used = c.Results[0].Count, c.Epoch, used+max(0, min(extra, spare))
		}
	}
}
