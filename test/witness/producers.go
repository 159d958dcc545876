package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/client"
)

// producer returns the step of a producer that sends each copy through any of some doors. It alone writes its key, and
// counts its writes by adding, or through etcd's API by the key's version. Now and then it forgets an answer, as after a reboot.
func (r *recorder) producer(name string, doors ...*door) func() {
	key, sequence := Span{Key: produced + name}, int64(1)
	return func() {
		d, c := doors[rand.N(len(doors))], &Call{Kind: "produce", Arg: sequence, Then: []Op{{Do: "add", Span: key}}}
		if text := fmt.Sprint(sequence); d.own == nil && !d.plain {
			c.If = &Guard{Span: Span{Key: "keelhaul:producer:" + key.Key}, Value: text}
			c.Then = []Op{{Do: "put", Span: key, Value: text, whole: []byte(text)}}
		}
		if r.keys(d, patience/4, c).Outcome == answered && rand.N(3) > 0 {
			sequence++
		}
	}
}

// production returns how many of its producer's writes a reply counts, and for a duplicate the index of the first copy.
func (c *Call) production() (count, first int64) {
	switch {
	case len(c.Results) == 0:
		return 0, 0
	case c.If == nil:
		return c.Results[0].Count, c.First
	}
	for i, r := range c.Results {
		for _, kv := range r.KVs {
			if i == 0 {
				count = kv.Version
			} else {
				first = kv.Mod
			}
		}
	}
	return count + 1, first
}

func (c *Call) duplicate() bool { return c.First != 0 || c.Kind == "produce" && len(c.Results) > 1 }

// saysLost reports whether a call was told that the group lacks the latest write that its client knew of.
func (c *Call) saysLost() bool {
	return strings.Contains(c.Err, "sequence_lost") || strings.Contains(c.Err, client.ErrSequenceLost.Error())
}

func (v *verdict) producers() {
	check := v.check("producers", "a producer's write applies once, and each copy gets the first result, unless an epoch announced its loss")
	// For each producer, the writes that the group still had at its last answer, from the first.
	type write struct {
		sequence int64
		Stamp
	}
	writes, inDoubt := map[string][]write{}, map[string]bool{}
	// known is the latest sequence for which a client has had an answer, and missing the writes that a refusal since the last answer has called lost.
	known, missing := map[[2]string]int64{}, map[string][]write{}
	for _, c := range v.Calls {
		if c.Kind != "produce" {
			continue
		}
		key := c.firstKey()
		if c.Outcome != answered {
			if follows := known[[2]string{c.Client, key}]; c.saysLost() && follows > 0 {
				missing[key] = slices.DeleteFunc(slices.Clone(writes[key]), func(w write) bool { return w.sequence < follows })
				epoch := v.epochAfter(c.End)
				for _, w := range missing[key] {
					check.that(v.announcedBy(epoch, key, w.Stamp), "no epoch has announced the loss of %v: %v", w, c)
				}
			} else {
				check.that(!strings.Contains(c.Err, "sequence"), "%v", c)
			}
			inDoubt[key] = inDoubt[key] || c.Outcome == unknown
			continue
		}
		count, first := c.production()
		before := writes[key]
		if !check.that(0 < count && count <= int64(len(before))+1 && (count == 1 || before[count-2].sequence < c.Arg), "after %d writes: %v", len(before), c) {
			return // every later count would be out of step
		}
		own := write{c.Arg, c.Stamp}
		if first != 0 {
			own.Stamp = Stamp{v.epochOf(first), first}
		}
		if rest := before[count-1:]; len(rest) > 0 {
			check.that(rest[0] == own && first != 0 || v.announcedBy(c.Epoch, key, rest[0].Stamp), "it stands in place of %v: %v", rest[0], c)
		} else {
			// A client that roams sends copies by itself.
			check.that(first == 0 || inDoubt[key] || c.Replica == 0, "a first copy is called a duplicate: %v", c)
		}
		writes[key], inDoubt[key] = append(before[:count-1], own), false
		for _, w := range missing[key] {
			check.that(!slices.Contains(writes[key], w), "%v was called lost, and still counts: %v", w, c)
		}
		known[[2]string{c.Client, key}], missing[key] = c.Arg, nil
	}
}

// epochAfter returns the latest epoch that the group can have had at some time.
func (v *verdict) epochAfter(t Time) int64 {
	epoch := int64(math.MaxInt64)
	for _, c := range v.answered {
		if c.Start >= t && c.Epoch > 0 {
			epoch = min(epoch, c.Epoch)
		}
	}
	return epoch
}

// epochOf returns the epoch in which an index was given out.
func (v *verdict) epochOf(index int64) int64 {
	epoch := v.answered[0].Epoch
	for _, e := range slices.Concat(v.Epochs, v.Announced) {
		if e.Opened.Index <= index {
			epoch = max(epoch, e.Opened.Epoch)
		}
	}
	return epoch
}
