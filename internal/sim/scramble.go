package sim

import (
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
)

// The scrambler reaches state by reflection, unexported fields and all, so a new
// field cannot escape it. It leaves alone only what the fault model calls
// incorruptible, and pointers: a wild one crashes the process, which is a fault
// of its own.
var incorruptible = []reflect.Type{
	reflect.TypeFor[*replica.Config](), reflect.TypeFor[core.Config](), reflect.TypeFor[kv.Limits](),
	reflect.TypeFor[store.Options](), reflect.TypeFor[shelf.Options](),
	reflect.TypeFor[error](),
}

func spared(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer && t.Elem().Kind() == reflect.Struct && strings.HasSuffix(t.Elem().PkgPath(), "/disk") {
		return true // files have faults of their own
	}
	return t.Kind() == reflect.Func || t.PkgPath() == "sync" || slices.Contains(incorruptible, t)
}

// parts calls visit for the things that a value is made of, each of which it may
// set. If only is given, it chooses one of them.
func parts(v reflect.Value, only func(n int) int, visit func(reflect.Value)) {
	each := func(n int, part func(int)) {
		if only != nil && n > 0 {
			part(only(n))
			return
		}
		for i := range n {
			part(i)
		}
	}
	// What is in a map or an interface can be changed only by putting in another.
	swap := func(old reflect.Value, set func(reflect.Value)) {
		fresh := reflect.New(old.Type()).Elem()
		fresh.Set(old)
		visit(fresh)
		set(fresh)
	}
	switch v.Kind() {
	case reflect.Struct:
		each(v.NumField(), func(i int) {
			field := v.Field(i)
			visit(reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem())
		})
	case reflect.Array, reflect.Slice:
		each(v.Len(), func(i int) {
			if i < v.Len() { // an element may lead back here, and shorten it
				visit(v.Index(i))
			}
		})
	case reflect.Pointer:
		if !v.IsNil() {
			visit(v.Elem())
		}
	case reflect.Interface:
		if !v.IsNil() {
			swap(v.Elem(), v.Set)
		}
	case reflect.Map:
		keys := sortedKeys(v)
		each(len(keys), func(i int) {
			swap(v.MapIndex(keys[i]), func(value reflect.Value) { v.SetMapIndex(keys[i], value) })
		})
	case reflect.Chan, reflect.UnsafePointer, reflect.Uintptr:
		panic(fmt.Sprintf("the scrambler cannot reach into a %v", v.Type()))
	}
}

// sortedKeys keeps Go's map order out of the run.
func sortedKeys(m reflect.Value) []reflect.Value {
	type named struct {
		name string
		key  reflect.Value
	}
	var all []named
	for _, key := range m.MapKeys() {
		all = append(all, named{fmt.Sprint(key), key})
	}
	slices.SortFunc(all, func(a, b named) int { return cmp.Compare(a.name, b.name) })
	keys := make([]reflect.Value, len(all))
	for i := range all {
		keys[i] = all[i].key
	}
	return keys
}

// walk visits all that a value leads to, parents first, unless told to go no deeper.
func walk(root any, visit func(reflect.Value) (deeper bool)) {
	seen := map[unsafe.Pointer]reflect.Type{}
	var descend func(reflect.Value)
	descend = func(v reflect.Value) {
		if v.Kind() == reflect.Pointer {
			if seen[v.UnsafePointer()] == v.Type() {
				return
			}
			seen[v.UnsafePointer()] = v.Type()
		}
		if !spared(v.Type()) && visit(v) {
			parts(v, nil, descend)
		}
	}
	descend(reflect.ValueOf(root))
}

func isBytes(v reflect.Value) bool {
	return (v.Kind() == reflect.Slice || v.Kind() == reflect.Array) && v.Type().Elem().Kind() == reflect.Uint8
}

// footprint returns roughly how much memory a value holds.
func footprint(root any) (size int) {
	walk(root, func(v reflect.Value) bool {
		switch v.Kind() {
		case reflect.Slice, reflect.Map:
			size += v.Len() * int(v.Type().Elem().Size())
		case reflect.Pointer:
			size += int(v.Type().Elem().Size())
		}
		return !isBytes(v) && v.Type() != reflect.TypeFor[core.Confirmation]()
	})
	return size
}

// scrambleSome damages a few places. It finds each by a random descent, so that
// a lone counter is hit as often as a whole log.
func (g *Group) scrambleSome(root any, places int) {
	for range places {
		var descend func(reflect.Value)
		depth := 0
		descend = func(v reflect.Value) {
			depth++
			switch leaf := v.Kind() < reflect.Array || v.Kind() == reflect.String || isBytes(v); {
			case spared(v.Type()) || depth > 32:
			case v.CanSet() && (leaf || g.chance(0.1)) && g.damage(v):
			case v.CanAddr() && depth > 3 && g.chance(0.03):
				g.scrambleAll(v.Addr().Interface(), 1)
			default:
				parts(v, g.random.IntN, descend)
			}
		}
		descend(reflect.ValueOf(root))
	}
}

// scrambleAll damages each place with the given chance.
func (g *Group) scrambleAll(root any, chance float64) {
	walk(root, func(v reflect.Value) bool {
		leaf := v.Kind() < reflect.Array || v.Kind() == reflect.String || isBytes(v)
		if v.CanSet() && g.chance(chance) && (leaf || g.chance(0.1)) && g.damage(v) {
			return false
		}
		return !leaf
	})
}

// damage changes a value as a whole, if it is of a kind that can be.
func (g *Group) damage(v reflect.Value) bool {
	if donors := g.donors.byType[v.Type()]; len(donors) > 0 && (v.Kind() == reflect.Struct || g.chance(0.3)) {
		v.Set(deepCopy(pick(g, donors...)))
		return true
	}
	switch {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		v.SetUint(g.badNumber(v.Uint(), v.Type().Bits()))
	case v.CanInt():
		v.SetInt(int64(g.badNumber(uint64(v.Int()), v.Type().Bits())))
	case v.CanFloat():
		v.SetFloat(math.Float64frombits(g.random.Uint64()))
	case v.Kind() == reflect.String:
		v.SetString(v.String()[:g.random.IntN(v.Len()+1)])
	case isBytes(v) && v.Len() > 0 && (v.Kind() == reflect.Array || g.chance(0.8)):
		g.rot(v.Bytes())
	case v.Kind() == reflect.Slice && v.Len() > 0:
		i, j := g.random.IntN(v.Len()), g.random.IntN(v.Len())
		switch g.random.IntN(3) {
		case 0:
			v.Set(v.Slice(0, i))
		case 1:
			v.Set(v.Slice(i, v.Len()))
		default:
			v.Index(i).Set(v.Index(j))
		}
	case v.Kind() == reflect.Map && v.Len() > 0:
		v.SetMapIndex(pick(g, sortedKeys(v)...), reflect.Value{})
	default:
		return false
	}
	return true
}

// badNumber is random, or one bit off, or nearly right, or at an edge.
func (g *Group) badNumber(old uint64, bits int) uint64 {
	small, top := g.random.Uint64N(8), uint64(1)<<(bits-1)
	return pick(g, g.random.Uint64(), old^1<<g.random.IntN(bits), old+small+1, old-small-1, 0, small, top-4+small, 2*top-1-small)
}

// rot flips a bit, or overwrites a stretch with noise or zeros.
func (g *Group) rot(bytes []byte) {
	if len(bytes) == 0 {
		return
	}
	from := g.random.IntN(len(bytes))
	stretch := bytes[from:min(len(bytes), from+1+g.random.IntN(pick(g, 8, 512)))]
	if g.chance(0.15) {
		stretch = bytes
	}
	switch g.random.IntN(3) {
	case 0:
		bytes[from] ^= 1 << g.random.IntN(8)
	case 1:
		clear(stretch)
	default:
		for i := range stretch {
			stretch[i] = byte(g.random.Uint32())
		}
	}
}

// donors are values that were once right somewhere: certificates, entries,
// words, seals, marks and nonces, with all their checksums and signatures. Random
// bytes only test checksums; these test the protocol.
type donors struct {
	byType map[reflect.Type][]reflect.Value
}

func (d *donors) keep(g *Group, root any) {
	if d.byType == nil {
		d.byType = map[reflect.Type][]reflect.Value{}
	}
	walk(root, func(v reflect.Value) bool {
		t := v.Type()
		if v.CanSet() && t.PkgPath() != "" && !v.IsZero() {
			if kept := d.byType[t]; len(kept) < 8 {
				d.byType[t] = append(kept, deepCopy(v))
			} else if g.chance(0.3) {
				kept[g.random.IntN(len(kept))] = deepCopy(v)
			}
		}
		return v.Kind() != reflect.Array && !isBytes(v)
	})
}

func deepCopy(v reflect.Value) reflect.Value {
	copied := reflect.New(v.Type())
	copied.Elem().Set(v)
	walk(copied.Interface(), func(v reflect.Value) bool {
		switch {
		case v.Kind() == reflect.Slice && !v.IsNil():
			v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		case v.Kind() == reflect.Pointer && v.CanSet() && !v.IsNil():
			fresh := reflect.New(v.Type().Elem())
			fresh.Elem().Set(v.Elem())
			v.Set(fresh)
		}
		return v.Kind() != reflect.Array && !isBytes(v)
	})
	return copied.Elem()
}

// find returns the first T in a value, or nil.
func find[T any](root any) (found *T) {
	walk(root, func(v reflect.Value) bool {
		if found == nil && v.Type() == reflect.TypeFor[T]() {
			found = v.Addr().Interface().(*T)
		}
		return found == nil && v.Kind() != reflect.Slice && v.Kind() != reflect.Array && v.Kind() != reflect.Map
	})
	return found
}
