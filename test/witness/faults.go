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
	// skew is how much later a fault may begin, or earlier end, than its notes say.
	skew = second / 2
)

// notes are what whoever applies the faults has written down; README.md has the format.
type notes struct {
	faults       []*fault
	memory, disk float64 // the most that any replica took, in bytes
	maxResident  int64   // a further limit on resident memory, or 0
}

type fault struct {
	name         string
	begin, end   Time
	limits       map[string]float64
	muted        []int
	mute, unmute Time
	states       []string        // each must be reported by some replica while the fault lasts
	exported     map[string]bool // the keys that "keelhaul export" gave back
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
		numeric := slices.Concat(words[:1], words[3:])
		if words[1] == "expect" || words[1] == "exported" {
			numeric = words[:1]
		}
		for _, word := range numeric {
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
			byName[name] = &fault{name: name, exported: map[string]bool{}}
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
		case "expect":
			f.states = append(f.states, words[3:]...)
		case "exported":
			for _, key := range words[3:] {
				f.exported[key] = true
			}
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
	resets := v.check("resets", "no reset without a corrupt majority, and then only one; and an epoch where one is due")
	calls := v.check("roll-calls", "a blackout opens a roll call's epoch, and no kill, pause or partition does")
	agrees := v.check("converges", "within 30 s, all say serving and hash one revision, and none leaves serving even for a moment")
	reports := v.check("states", "a replica reports the state that the fault must cause, such as doubt")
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
		epochs, rollCalls := v.opened(f.begin, next)
		resets.that(int(f.limits["min_epochs"]) <= epochs && epochs <= int(f.limits["epochs"]), "%s: %d new epochs", f.name, epochs)
		calls.that(int(f.limits["min_roll_calls"]) <= rollCalls && rollCalls <= int(f.limits["roll_calls"]), "%s: %d roll calls", f.name, rollCalls)
		if f != calm {
			// A later fault restarts the 30 s, but the last fault must be seen to heal.
			at, agreed := v.convergence(f.end, next)
			agrees.that(at-f.end <= healWithin && (agreed || i+1 < len(faults)), "%s: %.1f s or more", f.name, (at - f.end).seconds())
		}
		for _, state := range f.states {
			reported := slices.ContainsFunc(v.Statuses, func(s *Status) bool { return s.State == state && f.begin+skew < s.Seen && s.Seen < f.end-skew })
			reports.that(reported, "%s: nobody said %s", f.name, state)
		}
		for _, c := range v.Calls {
			// If every replica must be silent, so must be the clients that choose their own.
			muted := slices.Contains(f.muted, c.Replica) || len(f.muted) == v.Replicas
			if muted && f.mute < c.Start && c.Start < f.unmute {
				silent.that(c.Outcome != answered || c.End > f.unmute, "%s: %v", f.name, c)
			}
		}
		stall, _ := v.stalls(f.begin, v.stallEnd(next))
		if limit, set := f.limits["stall"]; set {
			smooth.that(stall.seconds() < limit, "%s: %.2f s", f.name, stall.seconds())
		}
		leaders := max(v.leaderChanges(f.begin, next), v.elections(f.begin, next))
		if limit, set := f.limits["leaders"]; set {
			steady.that(leaders <= int(limit), "%s: %d changes", f.name, leaders)
		}
		v.remark("%-26s %7.1f %7.1f %7s %7s %7.1f %7.2f %7d %6d", f.name, (f.end - f.begin).seconds(), (next - f.end).seconds(),
			timed(serves, service), timed(heals, healed), (blinked - f.end).seconds(), stall.seconds(), leaders, epochs+rollCalls)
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

// convergence returns when, after the last moment at which any replica was not serving, all had said
// that they serve and had hashed one revision, each in half a second. If that was not between from and to, it returns to and false.
func (v *verdict) convergence(from, to Time) (at Time, agreed bool) {
	for _, s := range v.Statuses {
		if s.State != "serving" && s.Seen < to-skew {
			from = max(from, s.Seen)
		}
	}
	serving := map[int]bool{}
	for _, s := range v.Statuses {
		if s.State == "serving" && from <= s.Seen && s.Seen < to && !serving[s.Replica] {
			serving[s.Replica], at = true, max(at, s.Seen)
		}
	}
	hashed := map[int64]map[int]bool{}
	for _, c := range v.answered {
		if c.Kind != "hash" || c.Start < from || c.Start >= to || c.End-c.Start > second/2 {
			continue
		}
		if hashed[c.Arg] == nil {
			hashed[c.Arg] = map[int]bool{}
		}
		hashed[c.Arg][c.Replica] = true
		if len(hashed[c.Arg]) == v.Replicas && len(serving) == v.Replicas {
			return max(at, c.Start), true
		}
	}
	return to, false
}

// stallEnd returns a moment, or if writes had already stalled by then, the end of that stall.
func (v *verdict) stallEnd(at Time) Time {
	i, _ := slices.BinarySearch(v.written, at-skew)
	if i == len(v.written) {
		return max(at, v.Stopped)
	}
	return max(at, min(v.written[i], v.Stopped))
}

// elections counts the changes of the leader that a majority names, whatever state those replicas are in.
func (v *verdict) elections(from, to Time) (changes int) {
	leader, named, votes := "", map[int]string{}, map[string]int{}
	for _, s := range v.Statuses {
		votes[named[s.Replica]]--
		votes[s.Leader]++
		named[s.Replica] = s.Leader
		if s.Leader == "" || s.Leader == leader || votes[s.Leader] <= v.Replicas/2 {
			continue
		}
		if leader != "" && from-second <= s.Seen && s.Seen < to {
			changes++
		}
		leader = s.Leader
	}
	return changes
}

// resident judges memory by the replicas' own metrics, so it needs no notes on usage.
func (v *verdict) resident(n *notes) {
	check := v.check("resident", "by its own metrics, a replica's memory is within 1.5 times the state plus 512 MiB")
	var state int64
	for _, m := range v.Memories {
		state = max(state, m.State)
	}
	limit := state*3/2 + 512<<20
	limit = min(limit, cmp.Or(n.maxResident, limit))
	for _, m := range v.Memories {
		check.that(m.Resident <= limit, "r%d took %d MiB of %d", m.Replica, m.Resident>>20, limit>>20)
	}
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
