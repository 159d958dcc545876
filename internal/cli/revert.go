package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/mirror"
)

// reversion undoes the changes that some time has brought to a prefix.
type reversion struct {
	*run
	from                source
	to, until           string
	dryRun, notCounters bool
	counts              map[string]int
}

// actionSkip is for a key that has changed again.
const actionSkip = "skip"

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

A counter that goes back without its producers counts wrongly. So if any producer has
changed since --to, and a key to put back holds a whole number, nothing is changed
unless you give --not-counters.`,
		Example: `  keelhaul revert setpoints/ --to 10m --from /srv/north --dry-run
  keelhaul revert setpoints/ --to 14:03 --until 14:05 --from /srv/north --not-counters`,
		Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		v.run, v.counts = r, map[string]int{actionCreate: 0, actionChange: 0, actionDelete: 0, actionSkip: 0, actionLeave: 0}
		return v.revert()
	}))
	flags := command.Flags()
	flags.StringVar(&v.to, "to", "", "go back to this `time`: RFC 3339, \"2027-01-08 03:00\", 03:00 (the last), or 10m (ago)")
	flags.StringVar(&v.until, "until", "", "undo only what was done by this `time` (default: now)")
	flags.StringVar(&v.from.path, "from", "", "the `directory` of the group's mirror")
	flags.BoolVar(&v.dryRun, "dry-run", false, "list what would change, and change nothing")
	flags.BoolVar(&v.notCounters, "not-counters", false, "say that no producer adds to the numbers there, as with setpoints")
	v.from.addIdentityFlag(command)
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("to"), command.MarkFlagRequired("from")))
	return command
}

func (v *reversion) revert() error {
	to, until, err := v.times()
	if err != nil {
		return err
	}
	if err := v.from.prepareMirror(); err != nil {
		return err
	}
	if _, err := v.state(); err != nil {
		return err
	}
	before, verified, cut, err := v.readCut(to)
	if err != nil {
		return err
	}
	// Times such as 10m mean something else in a second run.
	again := "--to " + mirror.Time(cut)
	var after map[string]client.Entry
	if !until.IsZero() {
		if after, _, _, err = v.readCut(until); err != nil {
			return err
		}
		again += " --until " + mirror.Time(until)
	}
	now := map[string]client.Entry{}
	err = new(getOptions).each(v.run, client.Prefix(v.args[0]), func(entry client.Entry, _ client.Stamp) error {
		now[entry.Key] = entry
		return nil
	})
	if err != nil {
		return err
	}
	if until.IsZero() {
		after = now
	}
	if len(before)+len(after)+len(now) == 0 {
		return fmt.Errorf("no key begins with %q, in the mirror or in the group; a prefix is plain text, and not a pattern", v.args[0])
	}

	undos, counters, err := v.plan(before, after, now)
	if err == nil {
		err = counters.check(v.run, verified.Produced)
	}
	if err != nil {
		return err
	}
	format := "back to %s: created %d keys, changed %d and deleted %d; skipped %d that had changed again, and left %d"
	if v.dryRun {
		format = "back to %s: would create %d keys, change %d and delete %d; skip %d that have changed again, and leave %d"
		v.count(undos)
	} else if err := v.apply(undos, again); err != nil {
		return fmt.Errorf("%s\nAt least %d of %d keys were put back. Run it again with %s for the rest", err.Error(), // whose advice is of one write
			v.counts[actionCreate]+v.counts[actionChange]+v.counts[actionDelete], len(undos), again)
	}
	c := v.counts
	return v.print(c, format, mirror.Time(cut), c[actionCreate], c[actionChange], c[actionDelete], c[actionSkip], c[actionLeave])
}

func (v *reversion) times() (to, until time.Time, err error) {
	if v.args[0] == "" {
		return to, until, errors.New(`the prefix is empty; to put every key back, use "keelhaul restore --at"`)
	}
	if to, err = pastTime(v.to); err != nil {
		return to, until, fmt.Errorf("--to: %w", err)
	}
	if v.until != "" {
		if until, err = parseTime(v.until, time.Now(), to); err != nil {
			return to, until, fmt.Errorf("--until: %w", err)
		}
	}
	if !to.Before(cmp.Or(until, time.Now())) {
		err = errors.New("--to must be in the past, and before --until")
	}
	return to, until, err
}

// readCut returns the prefix as it was at a time. An older cut will not do, since that would undo other changes.
func (v *reversion) readCut(at time.Time) (keys map[string]client.Entry, verified *backup.Verified, cut time.Time, err error) {
	moment, err := interruptibly(v.ctx, func() (*mirror.Moment, error) { return mirror.Find(v.from.path, at) })
	if err != nil {
		return nil, nil, cut, err
	}
	if at.Sub(moment.Time) > staleCut {
		return nil, nil, cut, fmt.Errorf("the mirror has no cut between %s and %s; give the first of those if you mean it", mirror.Time(moment.Time), mirror.Time(at))
	}
	if verified, err = interruptibly(v.ctx, func() (*backup.Verified, error) { return moment.Verify(v.from.identities) }); err != nil {
		return nil, nil, cut, err
	}
	if verified.Group != v.Group() {
		return nil, nil, cut, fmt.Errorf("the mirror is of group %s, but this is group %s; check --from and --endpoints", groupName(verified.Group), groupName(v.Group()))
	}
	keys, prefix := map[string]client.Entry{}, []byte(v.args[0])
	for page, err := range verified.Final(moment.Pages(v.from.identities)) {
		if err = cmp.Or(err, v.ctx.Err()); err != nil {
			return nil, nil, cut, err
		}
		for _, kv := range page.Kvs {
			if bytes.HasPrefix(kv.Key, prefix) {
				keys[string(kv.Key)] = client.Entry{Key: string(kv.Key), Value: bytes.Clone(kv.Value), Lease: client.LeaseID(kv.Lease), Modified: uint64(kv.ModRevision)}
			}
		}
	}
	return keys, verified, moment.Time, nil
}

// plan lists every key that changed between two states, and returns those that can be put back.
func (v *reversion) plan(before, after, now map[string]client.Entry) (undos []undo, counters possibleCounters, _ error) {
	same := func(a, b client.Entry) bool {
		return a.Key == b.Key && a.Lease == b.Lease && bytes.Equal(a.Value, b.Value)
	}
	counters, keys := possibleCounters{}, slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after))
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		was, is := before[key], now[key]
		u, why := undo{difference{actionChange, key, was.Value}, is.Modified, len(was.Key) + len(was.Value) - len(is.Key) - len(is.Value)}, ""
		switch {
		case same(was, after[key]) || same(was, is):
			continue
		case is.Modified != after[key].Modified:
			u.action, why = actionSkip, changedAgain
		case was.Lease != 0 || is.Lease != 0:
			u.action, why = actionLeave, ", which has or had a lease"
		case was.Key == "":
			u.action = actionDelete
		case is.Key == "":
			u.action = actionCreate
		}
		if err := v.announce(u, why); err != nil {
			return nil, nil, err
		}
		if why != "" {
			continue
		}
		if undos = append(undos, u); !v.notCounters && (isNumber(was.Value) || isNumber(is.Value)) {
			counters[key] = is.Modified
		}
	}
	return undos, counters, nil
}

const changedAgain = ", which has changed again"

// announce prints what is to be done. If there is a reason, that is nothing, and it counts at once.
func (v *reversion) announce(u undo, why string) error {
	if why != "" {
		v.counts[u.action]++
	}
	return v.print(struct {
		Action string `json:"action"`
		entryJSON
	}{u.action, jsonOf(client.Entry{Key: u.key, Value: u.value}, u.action == actionCreate || u.action == actionChange)}, "%s %s%s", u.action, show(u.key), why)
}

func (v *reversion) count(undos []undo) {
	for _, u := range undos {
		v.counts[u.action]++
	}
}

// apply begins with what frees room, since the mistake may have filled the quota.
func (v *reversion) apply(undos []undo, again string) error {
	if len(undos) > 1 {
		v.warn("if this is cut short, run it again with %s", again)
	}
	slices.SortStableFunc(undos, func(a, b undo) int { return cmp.Compare(min(max(a.growth, 0), 1), min(max(b.growth, 0), 1)) })
	for len(undos) > 0 {
		count := 0
		for size := 0; count < min(len(undos), mostWrites); count++ {
			if size += 2*len(undos[count].key) + len(undos[count].value); size > mostWriteBytes && count > 0 {
				break
			}
		}
		if err := v.write(undos[:count]); err != nil {
			return err
		}
		undos = undos[count:]
	}
	return nil
}

// write puts back each key that is still as it was read. If one is not, it looks for that by halves.
func (v *reversion) write(undos []undo) error {
	var guards []client.Condition
	var writes []client.Op
	for _, u := range undos {
		write := client.Put(u.key, u.value)
		if u.action == actionDelete {
			write = client.Delete(u.key)
		}
		guards, writes = append(guards, client.Modified(client.Key(u.key), client.Equal, u.modified)), append(writes, write)
	}
	switch result, err := v.Do(v.ctx, client.If(guards...).Then(writes...)); {
	case errors.Is(err, client.ErrTooLarge) && len(undos) == 1:
		return v.announce(undo{difference: difference{action: actionLeave, key: undos[0].key}}, ", whose value leaves no room for a guard")
	case err != nil:
		return err
	case result.Succeeded:
		v.count(undos)
		return nil
	case len(undos) == 1:
		return v.announce(undo{difference: difference{action: actionSkip, key: undos[0].key}}, changedAgain)
	}
	if err := v.write(undos[:len(undos)/2]); err != nil {
		return err
	}
	return v.write(undos[len(undos)/2:])
}
