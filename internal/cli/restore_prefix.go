package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

// prefixRestore makes the keys of one prefix as a backup has them, by ordinary writes.
type prefixRestore struct {
	prefix              string
	dryRun, notCounters bool
}

// A difference is what must be done to one key.
type difference struct {
	action, key string
	value       []byte
}

// A key with a lease, in the backup or now, is left: it says that somebody is alive or holds a lock.
const actionCreate, actionChange, actionDelete, actionLeave = "create", "change", "delete", "leave"

// presentKey is what the group has under a key.
type presentKey struct {
	sum      [sha256.Size]byte
	size     int
	lease    client.LeaseID
	modified uint64
	isNumber bool
}

func (p prefixRestore) run(r *run, pages backup.Pages, verified *backup.Verified, allowed consent) error {
	present := map[string]presentKey{}
	err := (&getOptions{outlastHistory: true}).each(r, client.Prefix(p.prefix), func(entry client.Entry, _ client.Stamp) error {
		present[entry.Key] = presentKey{sha256.Sum256(entry.Value), len(entry.Value), entry.Lease, entry.Modified, isNumber(entry.Value)}
		return nil
	})
	if err != nil {
		return err
	}
	if err := allowed.stranger(verified.Summary, r.Group()); err != nil {
		return fmt.Errorf("%w\nCheck the file and --endpoints. If you mean it, give --from-group %s", err, sourceOf(verified.Summary))
	}
	each := func(visit func(difference) error) error {
		return p.compare(verified.Final(pages), maps.Clone(present), visit)
	}

	counts, counters := map[string]int{actionCreate: 0, actionChange: 0, actionDelete: 0}, possibleCounters{}
	err = each(func(d difference) error {
		counts[d.action]++
		if now := present[d.key]; d.action != actionLeave && !p.notCounters && (now.isNumber || isNumber(d.value)) {
			counters[d.key] = now.modified
		}
		return p.announce(r, d, present[d.key])
	})
	if err != nil {
		return err
	}
	if len(present) == 0 && counts[actionCreate]+counts[actionLeave] == 0 {
		return fmt.Errorf("no key begins with %q, in the backup or in the group; a prefix is plain text, and not a pattern", p.prefix)
	}
	created, changed, deleted, left := counts[actionCreate], counts[actionChange], counts[actionDelete], ""
	if counts[actionLeave] > 0 {
		left = fmt.Sprintf("\nbut %d keys with a lease are not restored", counts[actionLeave])
	}
	switch err := counters.check(r, verified); {
	case err != nil:
		return err
	case p.dryRun:
		return r.print(counts, "would create %d keys, change %d and delete %d%s", created, changed, deleted, left)
	case changed+deleted > 0 && !allowed.replace:
		return fmt.Errorf("this would change %d keys and delete %d\nList them with --dry-run, and then add --replace", changed, deleted)
	}
	writer := differenceWriter{run: r, replace: allowed.replace, counters: counters}
	// What frees room goes first, since the mistake may have filled the quota.
	frees := func(d difference) bool { return d.action == actionDelete || len(d.value) < present[d.key].size }
	write := func(freeing bool) error {
		err := each(func(d difference) error {
			if d.action == actionLeave || frees(d) != freeing {
				return nil
			}
			return writer.add(d)
		})
		if err != nil {
			return err
		}
		return writer.flush()
	}
	if err = write(true); err == nil {
		err = write(false)
	}
	if err != nil {
		return partlyDone{fmt.Errorf("%w\nAt least %d of %d keys were restored. Run it again for the rest", err, writer.written, created+changed+deleted)}
	}
	return r.print(counts, "created %d keys, changed %d and deleted %d%s", created, changed, deleted, left)
}

// announce lists every difference in a dry run. Otherwise it warns of those that will remain.
func (p prefixRestore) announce(r *run, d difference, now presentKey) error {
	line := d.action + " " + show(d.key)
	if d.action == actionLeave && now.lease != 0 {
		line += ", which has a lease"
	} else if d.action == actionLeave {
		line += ", which had a lease in the backup"
	}
	if p.dryRun {
		return r.print(struct {
			Action string `json:"action"`
			entryJSON
		}{d.action, jsonOf(client.Entry{Key: d.key, Value: d.value}, d.value != nil || d.action == actionCreate || d.action == actionChange)}, "%s", line)
	}
	if d.action == actionLeave {
		r.warn("%s", line)
	}
	return nil
}

// compare uses up present.
func (p prefixRestore) compare(pages backup.Pages, present map[string]presentKey, visit func(difference) error) error {
	for page, err := range pages {
		for _, saved := range page.GetKvs() {
			key := string(saved.Key)
			now, exists := present[key]
			switch delete(present, key); {
			case err != nil || !strings.HasPrefix(key, p.prefix):
			case exists && now.lease == client.LeaseID(saved.Lease) && now.sum == sha256.Sum256(saved.Value):
			case saved.Lease != 0 || now.lease != 0:
				err = visit(difference{actionLeave, key, saved.Value})
			case exists:
				err = visit(difference{actionChange, key, saved.Value})
			default:
				err = visit(difference{actionCreate, key, saved.Value})
			}
		}
		if err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(present)) {
		action := actionDelete
		if present[key].lease != 0 {
			action = actionLeave
		}
		if err := visit(difference{action: action, key: key}); err != nil {
			return err
		}
	}
	return nil
}

// A transaction of this size delays nobody.
const mostWrites, mostWriteBytes = 100, 128 << 10

// differenceWriter gathers writes into transactions.
type differenceWriter struct {
	*run
	replace        bool
	counters       possibleCounters
	guards         []client.Condition
	writes         []client.Op
	last           difference
	bytes, written int
}

func (w *differenceWriter) add(d difference) error {
	size := 2*len(d.key) + len(d.value)
	if len(w.writes) == mostWrites || w.bytes+size > mostWriteBytes {
		if err := w.flush(); err != nil {
			return err
		}
	}
	guard, write := client.Missing(d.key), client.Put(d.key, d.value)
	if unchanged, mayCount := w.counters.guard(d.key); mayCount {
		guard = unchanged
	} else if w.replace {
		guard = client.Leased(d.key, 0)
	}
	if d.action == actionDelete {
		write = client.Delete(d.key)
	}
	w.guards, w.writes, w.last, w.bytes = append(w.guards, guard), append(w.writes, write), d, w.bytes+size
	return nil
}

func (w *differenceWriter) flush() error {
	if len(w.writes) == 0 {
		return nil
	}
	result, err := w.Do(w.ctx, client.If(w.guards...).Then(w.writes...))
	if errors.Is(err, client.ErrTooLarge) && len(w.writes) == 1 { // the largest value leaves no room for its guard
		result.Succeeded, err = w.putLargest()
	}
	if err == nil && !result.Succeeded {
		err = errors.New("another client has just written one of the keys")
	}
	if err == nil {
		w.guards, w.writes, w.bytes, w.written = nil, nil, 0, w.written+len(w.writes)
	}
	return err
}

func (w *differenceWriter) putLargest() (written bool, _ error) {
	put := &pb.PutRequest{Key: []byte(w.last.key), Value: w.last.value, OnlyIf: pb.PutCondition_PUT_CONDITION_MISSING}
	if w.replace {
		put.OnlyIf = pb.PutCondition_PUT_CONDITION_UNLEASED
	}
	if _, err := w.Ask(w.ctx, &pb.Request{Op: &pb.Request_Put{Put: put}}); !errors.Is(err, pb.Error_ERROR_NOT_EMPTY) {
		return err == nil, err
	}
	return false, nil
}
