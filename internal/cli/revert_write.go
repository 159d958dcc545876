package cli

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

const traceEvery = 250 * time.Millisecond

// apply begins with what frees room, since the mistake may have filled the quota.
func (v *reversion) apply(undos []undo) error {
	slices.SortStableFunc(undos, func(a, b undo) int { return cmp.Compare(min(max(a.growth, 0), 1), min(max(b.growth, 0), 1)) })
	creates := slices.ContainsFunc(undos, func(u undo) bool { return u.action == actionCreate })
	for traced := time.Now(); len(undos) > 0; {
		// Only the group's history has the index of each deletion, and that may be compacted before the turn of a create.
		if creates && time.Since(traced) > traceEvery {
			if err := v.trace(&v.late, cmp.Or(v.until.cut, v.to.cut)); err != nil {
				return err
			}
			traced = time.Now()
		}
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
	var result client.Result
	var err error
	if !slices.ContainsFunc(undos, func(u undo) bool { return v.cameAndWent(u, endless) }) {
		result, err = v.Do(v.ctx, client.If(guards...).Then(writes...))
	}
	switch {
	case errors.Is(err, client.ErrTooLarge) && len(undos) == 1:
		v.undone++
		return v.passOver(undos[0].key, actionLeave, ", whose value leaves no room for a guard")
	case err != nil:
		return err
	case result.Succeeded:
		return v.confirm(undos, result.Stamp.Index)
	case len(undos) == 1:
		return v.leave(undos[0], endless)
	}
	if err := v.write(undos[:len(undos)/2]); err != nil {
		return err
	}
	return v.write(undos[len(undos)/2:])
}

// cameAndWent reports whether a key to create may have been deleted again, before some index.
func (v *reversion) cameAndWent(u undo, before uint64) bool {
	deleted := v.late.keys[u.key].latest
	return u.action == actionCreate && v.until.high.Index < deleted && deleted < before
}

// leave passes over a key that is not as it was read. If its deletion may be the mistake's own, the command fails.
func (v *reversion) leave(u undo, before uint64) error {
	if v.cameAndWent(u, before) && v.late.keys[u.key].earliest <= v.until.high.Index {
		v.undone++
		return v.passOver(u.key, actionUnsure, untraced)
	}
	return v.passOver(u.key, actionSkip, changedAgain)
}

// confirm counts the writes that were made at an index. No guard tells a missing key from one that has just come and
// gone, so it reads the history up to there, and deletes any such key again.
func (v *reversion) confirm(undos []undo, index uint64) error {
	if slices.ContainsFunc(undos, func(u undo) bool { return u.action == actionCreate }) {
		if err := v.trace(&v.late, cmp.Or(v.until.cut, v.to.cut)); err != nil {
			return err
		} else if v.late.broken {
			return errors.New("the group's history has a gap since the command began")
		}
	}
	for _, u := range undos {
		if !v.cameAndWent(u, index) {
			v.counts[u.action]++
			continue
		}
		if _, err := v.Do(v.ctx, client.If(client.Modified(client.Key(u.key), client.Equal, index)).Then(client.Delete(u.key))); err != nil {
			return err
		}
		if err := v.leave(u, index); err != nil {
			return err
		}
	}
	return nil
}
