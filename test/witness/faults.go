package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

const (
	healWithin = 30 * second
	// blink is how long a replica may leave "serving" without undoing a recovery. Under load one that
	// is a moment behind says "catching-up", and still answers. Blinks are reported all the same.
	blink = second
)

// notes are what whoever applies the faults has written down; README.md has the format.
type notes struct {
	faults       []*fault
	memory, disk float64 // the most that any replica took, in bytes
}

type fault struct {
	name         string
	begin, end   Time
	limits       map[string]float64
	muted        []int
	mute, unmute Time
}

// destroys reports whether the fault may have destroyed every copy of a write that was acknowledged then.
func (f *fault) destroys(at Time) bool {
	back, set := f.limits["loses"]
	return set && f.begin-Time(back)*second <= at && at <= f.end
}

func readNotes(text string) (*notes, error) {
	n, byName := new(notes), map[string]*fault{}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) < 3 {
			return nil, fmt.Errorf("bad note %q", line)
		}
		numbers, limits := []float64{}, map[string]float64{}
		for _, word := range slices.Concat(words[:1], words[3:]) {
			name, value, _ := strings.Cut(word, "=")
			number, err := strconv.ParseFloat(cmp.Or(value, name), 64)
			if err != nil {
				return nil, fmt.Errorf("bad note %q: %w", line, err)
			}
			numbers, limits[name] = append(numbers, number), number
		}
		at, verb, name := Time(numbers[0]*float64(second)), words[1], words[2]
		if verb == "usage" {
			n.memory, n.disk = max(n.memory, limits["memory"]), max(n.disk, limits["disk"])
			continue
		}
		if byName[name] == nil {
			byName[name] = &fault{name: name}
			n.faults = append(n.faults, byName[name])
		}
		switch f := byName[name]; verb {
		case "begin":
			f.begin, f.limits = at, limits
		case "end":
			f.end = max(f.end, at)
		case "mute":
			f.mute = at
			for _, replica := range numbers[1:] {
				f.muted = append(f.muted, int(replica))
			}
		case "unmute":
			f.unmute = at
		default:
			return nil, fmt.Errorf("bad note %q", line)
		}
	}
	for _, f := range n.faults {
		if f.begin == 0 || f.end < f.begin || f.unmute < f.mute {
			return nil, fmt.Errorf("the notes on %s are incomplete", f.name)
		}
	}
	slices.SortFunc(n.faults, func(a, b *fault) int { return cmp.Compare(a.begin, b.begin) })
	return n, nil
}

// stalls returns the longest time without an acknowledged write, and what those over half a second may add to
// a lease: by docs/ETCD.md, their length and about a second.
func (v *verdict) stalls(from, to Time) (longest, outages Time) {
	i, _ := slices.BinarySearch(v.written, from)
	j, _ := slices.BinarySearch(v.written, to)
	for _, t := range append(slices.Clone(v.written[i:max(i, j)]), to) {
		if longest = max(longest, t-from); t-from > second/2 {
			outages += t - from + second
		}
		from = t
	}
	return longest, outages
}

func (v *verdict) faults(n *notes) {
	serves := v.check("service", "within 30 s of a fault's end, every replica acknowledges a write")
	heals := v.check("healing", "within 30 s, every replica says serving and gives its hash, and stays so")
	silent := v.check("silence", "a replica without a majority, or in doubt, answers nothing")
	resets := v.check("resets", "no new epoch without a corrupt majority, and then only one")
	smooth := v.check("stalls", "a minority's failure, or a reset with nothing to load, stalls writes for under 2 s")
	steady := v.check("churn", "a pause of two replicas changes the leader once at most")
	v.remark("%-26s %7s %7s %7s %7s %7s %7s %7s %6s", "fault (seconds)", "lasted", "quiet", "service", "healed", "blinked", "stall", "leaders", "epochs")
	// The time before the first fault is judged as well, as a fault that does nothing.
	calm := &fault{name: "(calm)", begin: v.Stopped}
	if len(v.written) > 0 {
		calm.begin = v.written[0]
	}
	calm.end = calm.begin
	faults := append([]*fault{calm}, n.faults...)
	for i, f := range faults {
		next := v.Stopped
		if i+1 < len(faults) {
			next = faults[i+1].begin
		}
		service, healed, blinked := v.recovery(f.end, next)
		// If the next fault came within the 30 s and before recovery, there is no verdict.
		timed := func(c *check, at Time) string {
			if at < next || next-f.end > healWithin {
				c.that(at < next && at-f.end <= healWithin, "%s: %.1f s or more", f.name, (at - f.end).seconds())
			}
			if at >= next {
				return "never"
			}
			return fmt.Sprintf("%.1f", (at - f.end).seconds())
		}
		var epochs int
		var epoch int64
		for _, c := range v.answered {
			if c.Epoch > epoch && epoch > 0 && f.begin <= c.End && c.End < next {
				epochs++
			}
			epoch = max(epoch, c.Epoch)
		}
		resets.that(epochs <= int(f.limits["epochs"]), "%s: %d new epochs", f.name, epochs)
		for _, c := range v.Calls {
			if slices.Contains(f.muted, c.Replica) && f.mute < c.Start && c.Start < f.unmute {
				silent.that(c.Outcome != answered || c.End > f.unmute, "%s: %v", f.name, c)
			}
		}
		stall, _ := v.stalls(f.begin, next)
		if limit, set := f.limits["stall"]; set {
			smooth.that(stall.seconds() < limit, "%s: %.2f s", f.name, stall.seconds())
		}
		leaders := v.leaderChanges(f.begin, next)
		if limit, set := f.limits["leaders"]; set {
			steady.that(leaders <= int(limit), "%s: %d changes", f.name, leaders)
		}
		v.remark("%-26s %7.1f %7.1f %7s %7s %7.1f %7.2f %7d %6d", f.name, (f.end - f.begin).seconds(), (next - f.end).seconds(),
			timed(serves, service), timed(heals, healed), (blinked - f.end).seconds(), stall.seconds(), leaders, epochs)
	}
	bounded := v.check("bounds", "memory is within 1.5 times the state plus 512 MiB, and disk within 3 times plus 1 GiB")
	if state := float64(v.StateSize); n.memory > 0 {
		v.remark("most memory %.0f MiB of %.0f; most disk %.0f MiB of %.0f", n.memory/(1<<20), 1.5*state/(1<<20)+512, n.disk/(1<<20), 3*state/(1<<20)+1024)
		bounded.that(n.memory <= 1.5*state+512<<20, "memory")
		bounded.that(n.disk <= 3*state+1<<30, "disk")
	}
}

// recovery returns when the last replica acknowledged a write, when the last was whole for good, and
// when one last blinked. What did not happen between from and to is given as to.
func (v *verdict) recovery(from, to Time) (service, healed, blinked Time) {
	blinked = from
	for replica := 1; replica <= v.Replicas; replica++ {
		first := func(is func(*Call) bool) Time {
			if i := slices.IndexFunc(v.answered, func(c *Call) bool { return c.Replica == replica && c.Start >= from && is(c) }); i >= 0 {
				return min(to, v.answered[i].End)
			}
			return to
		}
		service = max(service, first((*Call).wrote))
		whole, lastServing, out := to, from, true
		for _, s := range v.Statuses {
			if s.Replica != replica || s.Seen < from || s.Seen >= to {
				continue
			}
			if s.State != "serving" {
				if out, blinked = true, max(blinked, s.Seen); s.Seen-lastServing > blink {
					whole = to
				}
				continue
			}
			if out && whole == to {
				whole = s.Seen
			}
			out, lastServing = false, s.Seen
		}
		healed = max(healed, whole, first(func(c *Call) bool { return c.Kind == "hash" }))
	}
	return service, healed, blinked
}

// leaderChanges is the most changes that any one replica was seen to go through.
func (v *verdict) leaderChanges(from, to Time) (most int) {
	leader, changes := map[int]string{}, map[int]int{}
	for _, s := range v.Statuses {
		if s.State != "serving" || s.Leader == "" || s.Seen >= to {
			continue
		}
		if s.Seen >= from && leader[s.Replica] != "" && leader[s.Replica] != s.Leader {
			changes[s.Replica]++
		}
		leader[s.Replica], most = s.Leader, max(most, changes[s.Replica])
	}
	return most
}
