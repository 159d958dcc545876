package sim

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// beyondReach is all that the scrambler may leave alone. To add to it is to
// change the fault model.
var beyondReach = []string{
	"*replica.Config", "protocol.Config", "kv.Limits", "merkle.Options", "checkpoint.Options", "wal.Options",
	"sync.Mutex", "impl.MessageState",
}

// These tests find their own way through a replica, so as not to share a blind
// spot with the scrambler.

// fieldsOf adds the name of each field that holds numbers, flags or bytes.
func fieldsOf(t reflect.Type, name string, fields map[string]bool, seen map[reflect.Type]bool) {
	switch kind := t.Kind(); {
	case slices.Contains(beyondReach, t.String()):
	case kind == reflect.Func: // a wild pointer crashes the process
	case kind == reflect.Interface: // see TestScramblerReachesMail
	case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Array || kind == reflect.Map:
		fieldsOf(t.Elem(), name, fields, seen)
	case kind != reflect.Struct:
		fields[name] = true
	case !seen[t]:
		seen[t] = true
		for field := range t.Fields() {
			fieldsOf(field.Type, t.String()+"."+field.Name, fields, seen)
		}
	}
}

// watcher remembers values, to see which fields change.
type watcher struct {
	seen    map[any]bool
	changed map[string][]func() bool
}

// watch goes through all that a value leads to. What is empty gets something
// in it first, since a field that is rarely used must not escape either.
func (w *watcher) watch(v reflect.Value, name string, within []reflect.Type) {
	t := v.Type()
	if slices.Contains(beyondReach, t.String()) || len(w.changed[name]) >= 64 {
		return
	}
	switch t.Kind() {
	case reflect.Interface:
	case reflect.Pointer:
		if v.IsNil() && !slices.Contains(within, t.Elem()) {
			v.Set(reflect.New(t.Elem()))
		}
		if !v.IsNil() && !w.seen[v.Interface()] {
			w.seen[v.Interface()] = true
			w.watch(v.Elem(), name, within)
		}
	case reflect.Struct:
		for i := range t.NumField() {
			field := reflect.NewAt(t.Field(i).Type, v.Field(i).Addr().UnsafePointer()).Elem()
			w.watch(field, t.String()+"."+t.Field(i).Name, append(within, t))
		}
	case reflect.Slice, reflect.Array:
		if t.Kind() == reflect.Slice && v.Len() == 0 && !slices.Contains(within, t.Elem()) {
			v.Set(reflect.MakeSlice(t, 1, 1))
		}
		if t.Elem().Kind() == reflect.Uint8 {
			held := v.Bytes()
			before := string(held)
			w.changed[name] = append(w.changed[name], func() bool { return string(held) != before })
			return
		}
		for i := range min(v.Len(), 16) {
			w.watch(v.Index(i), name, within)
		}
	case reflect.Map:
		// A map's values have no address, so a copy is watched and brought up to date.
		key, value := reflect.Zero(t.Key()), reflect.New(t.Elem()).Elem()
		w.watch(value, name, within)
		if v.IsNil() {
			v.Set(reflect.MakeMap(t))
		}
		v.SetMapIndex(key, value)
		w.changed[""] = append(w.changed[""], func() bool {
			if now := v.MapIndex(key); now.IsValid() {
				value.Set(now)
			}
			return false
		})
	default:
		before := fmt.Sprint(v)
		w.changed[name] = append(w.changed[name], func() bool { return fmt.Sprint(v) != before })
	}
}

func TestScramblerReachesEveryField(t *testing.T) {
	t.Parallel()
	unreached := map[string]bool{}
	fieldsOf(reflect.TypeFor[process](), "", unreached, map[reflect.Type]bool{})
	t.Logf("a replica has %d fields", len(unreached))
	for _, known := range []string{"consensus.peer.silence", "protocol.Ballot.Era", "kv.meta.index", "blobs.entry.offset", "replica.logWriter.pause"} {
		if !unreached[known] {
			t.Fatalf("the list of fields lacks %s", known)
		}
	}

	for seed := uint64(0); seed < 10 && len(unreached) > 0; seed++ {
		g := NewGroup(Options{Seed: seed, Replicas: 3})
		g.load(busy)
		g.Run(2 * time.Second)
		for _, n := range g.nodes {
			w := watcher{map[any]bool{}, map[string][]func() bool{}}
			w.watch(reflect.ValueOf(n.process), "process", nil)
			g.scrambleAll(n.process, 1)
			for _, name := range slices.Sorted(maps.Keys(w.changed)) {
				if slices.ContainsFunc(w.changed[name], func(changed func() bool) bool { return changed() }) {
					delete(unreached, name)
				}
			}
		}
	}
	if len(unreached) > 0 {
		t.Errorf("the scrambler never changed %v", slices.Sorted(maps.Keys(unreached)))
	}
}

func TestScramblerReachesMail(t *testing.T) {
	var p process
	p.mailboxes[replica.Consensus] = []any{protocol.Received{From: 1, Message: &protocol.Fetch{Position: 7}}}
	NewGroup(Options{Replicas: 1}).scrambleAll(&p, 1)
	if got := p.mailboxes[replica.Consensus][0].(protocol.Received); got.From == 1 || got.Message.(*protocol.Fetch).Position == 7 {
		t.Errorf("mail has escaped: %+v", got)
	}
}

func TestFootprintCountsWhatIsThere(t *testing.T) {
	type kilobyte [1000]byte
	holder := struct {
		present, absent *kilobyte
		list            []kilobyte
	}{present: new(kilobyte), list: make([]kilobyte, 2)}
	if size := footprint(&holder); size/1000 != 3 {
		t.Errorf("%d bytes, for three kilobytes", size)
	}
}
