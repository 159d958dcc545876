package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// reversion undoes the changes to a prefix between two stamps. revert_ends.go finds those, revert_history.go what
// states do not show, and revert_write.go makes the writes.
type reversion struct {
	*run
	from                      source
	prefix, toFlag, untilFlag string
	dryRun, notCounters       bool

	// start is where the group was when the command began.
	start     client.Stamp
	to, until end
	// The prefix at to.low, at until.low if that is a cut, and now.
	before, after, now map[string]client.Entry
	// nearTo has the changes between the stamps of to, and late the deletions after until.low.
	nearTo, late touches

	counts map[string]int
	// nearAnEnd counts the keys that other flags would settle, and undone the rest of those that it cannot put back.
	nearAnEnd, undone int
}

// actionSkip is for a key that has changed again, and actionUnsure for one that may have.
const actionSkip, actionUnsure = "skip", "unsure"

// An undo is a difference, for a key that was last written at an index, or is missing if that is 0.
type undo struct {
	difference
	modified uint64
	growth   int
}

func revertCommand() *cobra.Command {
	v := new(reversion)
	command := patient(connected(&cobra.Command{
		Use:   "revert PREFIX --to TIME --from DIRECTORY",
		Short: "Undo the changes to a prefix between two times, from a mirror",
		Long: `Put the keys that begin with PREFIX back as a mirror had them at --to, if they changed between
then and --until. It first lists what it will do. A key that has changed again since is
skipped, and one with a lease is left alone. These are ordinary writes, 100 at a time, so
the group serves on and watches see them. It needs only the right to write there.

A time lies between two of the mirror's cuts. If a key changed between them, nothing is
changed: it lists the key, and prints the ends as EPOCH/INDEX for you to choose from.

A counter that goes back without its producers counts wrongly. So if any producer has
changed since --to, and a key to put back holds a whole number, nothing is changed
unless you give --not-counters.`,
		Example: `  keelhaul revert setpoints/ --to 10m --from /srv/north --dry-run
  keelhaul revert setpoints/ --to 14:03 --until 14:05 --from /srv/north --not-counters`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		v.run, v.prefix = r, r.args[0]
		v.counts = map[string]int{actionCreate: 0, actionChange: 0, actionDelete: 0, actionSkip: 0, actionLeave: 0}
		return v.revert()
	}))
	flags := command.Flags()
	flags.StringVar(&v.toFlag, "to", "", "go back to this `time`: RFC 3339, \"2027-01-08 03:00\" or 03:00 (local), 10m (ago), or a cut's EPOCH/INDEX")
	flags.StringVar(&v.untilFlag, "until", "", "undo only what was done by this `time`, or EPOCH/INDEX (default: the command's start)")
	flags.StringVar(&v.from.path, "from", "", "the `directory` of the group's mirror")
	flags.BoolVar(&v.dryRun, "dry-run", false, "list what would change, and change nothing")
	flags.BoolVar(&v.notCounters, "not-counters", false, "say that no producer adds to the numbers there, as with setpoints")
	v.from.addReadingFlags(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("to"), command.MarkFlagRequired("from")))
	return command
}

func (v *reversion) revert() error {
	if v.prefix == "" {
		return errors.New(`the prefix is empty; to put every key back, use "keelhaul restore --at"`)
	}
	if err := v.from.prepareMirror(); err != nil {
		return err
	}
	defer v.from.close()
	if err := v.fixEnds(); err != nil {
		return err
	}
	v.warn("from %v until %v", v.to, v.until)
	then, err := v.read()
	if err != nil {
		return err
	}
	undos, counters, err := v.plan()
	if err == nil && v.nearAnEnd > 0 {
		err = fmt.Errorf("nothing was changed, since the mirror cannot tell on which side of the times %d keys changed\n%s", v.nearAnEnd, v.choices())
	} else if err == nil {
		err = counters.check(v.run, then)
	}
	if err != nil {
		return err
	}

	format := "back to %s: created %d keys, changed %d and deleted %d; skipped %d that had changed again, and left %d"
	c := v.counts
	if v.dryRun {
		format = "back to %s: would create %d keys, change %d and delete %d; skip %d that have changed again, and leave %d"
		for _, u := range undos {
			c[u.action]++
		}
	} else {
		again := flagsFor(v.to.low, v.until.low)
		v.warn("if this is cut short, run it again with %s", again)
		if err := v.apply(undos); err != nil {
			return partlyDone{fmt.Errorf("%w\nAt least %d of %d keys were put back. Run it again with %s for the rest",
				err, c[actionCreate]+c[actionChange]+c[actionDelete], len(undos), again)}
		}
	}
	summary := map[string]any{"to": stampText(v.to.low), "until": stampText(v.until.low)}
	for action, count := range c {
		summary[action] = count
	}
	err = v.print(summary, format, mirror.Time(v.to.cut.Time), c[actionCreate], c[actionChange], c[actionDelete], c[actionSkip], c[actionLeave])
	if err == nil && v.undone > 0 {
		err = fmt.Errorf("%d of the keys above cannot be put back safely\nIf you want one back, use \"keelhaul restore %s --at %s --prefix KEY\"",
			v.undone, v.from.path, stampText(v.to.low))
	}
	return err
}

// read returns what the cut of --to holds besides keys.
func (v *reversion) read() (then *backup.Verified, err error) {
	if v.before, then, err = v.readCut(v.to.cut); err != nil {
		return nil, err
	}
	if v.until.cut != nil {
		if v.after, _, err = v.readCut(v.until.cut); err != nil {
			return nil, err
		}
	}
	v.nearTo = touches{keys: map[string]touch{}, reached: v.to.low, last: v.to.high.Index}
	if err := v.trace(&v.nearTo, v.to.cut); err != nil {
		return nil, err
	} else if v.nearTo.broken {
		return nil, fmt.Errorf("nothing was changed, since the mirror has a gap at --to, after its cut of %s\nTo go back to that cut, give %s",
			mirror.Time(v.to.cut.Time), flagsFor(v.to.low, v.until.low))
	}
	v.now = map[string]client.Entry{}
	err = (&getOptions{outlastHistory: true}).each(v.run, client.Prefix(v.prefix), func(entry client.Entry, _ client.Stamp) error {
		v.now[entry.Key] = entry
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(v.before)+len(v.after)+len(v.now)+len(v.nearTo.keys) == 0 {
		return nil, fmt.Errorf("no key begins with %q, in the mirror or in the group; a prefix is plain text, and not a pattern", v.prefix)
	}
	v.late = touches{keys: map[string]touch{}, reached: v.until.low, last: endless, onlyDeletions: true}
	return then, v.trace(&v.late, cmp.Or(v.until.cut, v.to.cut))
}

func (v *reversion) readCut(cut *mirror.Moment) (map[string]client.Entry, *backup.Verified, error) {
	reader, err := v.from.readerOf(v.run, cut, toChange)
	if err != nil {
		return nil, nil, err
	}
	if err := v.from.hold(cut); err != nil {
		return nil, nil, err
	}
	verified, err := interruptibly(v.ctx, func() (*backup.Verified, error) { return cut.Verify(reader) })
	if err != nil {
		return nil, nil, err
	}
	keys, prefix := map[string]client.Entry{}, []byte(v.prefix)
	for page, err := range verified.Final(cut.Pages(reader)) {
		if err = cmp.Or(err, v.ctx.Err()); err != nil {
			return nil, nil, err
		}
		for _, kv := range page.Kvs {
			if bytes.HasPrefix(kv.Key, prefix) {
				keys[string(kv.Key)] = client.Entry{Key: string(kv.Key), Value: bytes.Clone(kv.Value), Lease: client.LeaseID(kv.Lease), Modified: uint64(kv.ModRevision)}
			}
		}
	}
	return keys, verified, nil
}

// plan lists every key that has or may have changed between the ends, and returns those that can be put back.
func (v *reversion) plan() (undos []undo, counters possibleCounters, _ error) {
	keys := slices.AppendSeq(slices.AppendSeq(slices.Collect(maps.Keys(v.before)), maps.Keys(v.now)), maps.Keys(v.nearTo.keys))
	keys, counters = slices.AppendSeq(keys, maps.Keys(v.after)), possibleCounters{}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		action, why := v.judge(key)
		was, is := v.before[key], v.now[key]
		var err error
		if why != "" {
			err = v.passOver(key, action, why)
		} else if action != "" {
			undos = append(undos, undo{difference{action, key, was.Value}, is.Modified, len(was.Key) + len(was.Value) - len(is.Key) - len(is.Value)})
			if err = v.announce(undos[len(undos)-1].difference, ""); !v.notCounters && (isNumber(was.Value) || isNumber(is.Value)) {
				counters[key] = is.Modified
			}
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return undos, counters, nil
}

const changedAgain, untraced = ", which has changed again", ", of which no history shows whether it has changed again"

func same(a, b client.Entry) bool {
	return a.Key == b.Key && a.Lease == b.Lease && bytes.Equal(a.Value, b.Value)
}

// judge returns what to do with a key, if anything. With a reason, that is only to list it.
func (v *reversion) judge(key string) (action, why string) {
	was, is, low, high := v.before[key], v.now[key], v.until.low.Index, v.until.high.Index
	missing, last := is.Key == "", touch{is.Modified, is.Modified}
	if missing {
		last = v.late.keys[key]
	}
	_, nearTo := v.nearTo.keys[key]
	// A loss or a restore changes a key without raising its index. Only the cut shows that.
	setBack := v.after != nil && last.latest <= low && is.Modified != v.after[key].Modified && (!missing || low == high)
	again := last.earliest > high || setBack
	switch {
	case !nearTo && (same(was, is) || again && v.after != nil && same(was, v.after[key])):
		return "", ""
	case again:
		return actionSkip, changedAgain
	case was.Lease != 0 || is.Lease != 0:
		return actionLeave, ", which has or had a lease"
	case last.latest > high, missing && last.latest == 0 && v.after[key].Key != "", v.late.broken && (missing || v.after == nil && v.Stamp().Epoch != v.until.low.Epoch):
		v.undone++
		return actionUnsure, untraced
	case nearTo:
		v.nearAnEnd++
		return actionUnsure, ", which changed just before or after --to"
	case last.latest > low:
		v.nearAnEnd++
		return actionUnsure, ", which changed just before or after --until"
	case was.Key == "":
		return actionDelete, ""
	case missing:
		return actionCreate, ""
	}
	return actionChange, ""
}

// passOver lists and counts a key that stays as it is.
func (v *reversion) passOver(key, action, why string) error {
	v.counts[action]++
	return v.announce(difference{action: action, key: key}, why)
}

func (v *reversion) announce(d difference, why string) error {
	return v.print(struct {
		Action string `json:"action"`
		entryJSON
	}{d.action, jsonOf(client.Entry{Key: d.key, Value: d.value}, d.action == actionCreate || d.action == actionChange)}, "%s %s%s", d.action, show(d.key), why)
}
