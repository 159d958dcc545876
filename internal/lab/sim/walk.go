package sim

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// The scrambler reaches state by reflection, unexported fields and all, so a new
// field cannot escape it. It leaves alone only what the fault model calls
// incorruptible, and pointers: a wild one crashes the process, which is a fault
// of its own.
var incorruptible = []reflect.Type{
	reflect.TypeFor[*replica.Config](), reflect.TypeFor[protocol.Config](), reflect.TypeFor[kv.Limits](),
	reflect.TypeFor[merkle.Options](), reflect.TypeFor[checkpoint.Options](),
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
		each(v.NumField(), func(i int) { visit(expose(v.Field(i))) })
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

func isLeaf(v reflect.Value) bool {
	return v.Kind() < reflect.Array || v.Kind() == reflect.String || isBytes(v)
}

// footprint returns roughly how much memory a value holds.
func footprint(root any) (size int) {
	walk(root, func(v reflect.Value) bool {
		switch v.Kind() {
		case reflect.Slice, reflect.Map:
			size += v.Len() * int(v.Type().Elem().Size())
		case reflect.Pointer:
			if !v.IsNil() {
				size += int(v.Type().Elem().Size())
			}
		}
		return !isBytes(v) && v.Type() != reflect.TypeFor[protocol.Confirmation]()
	})
	return size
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

// expose makes a field as open as if it were exported.
func expose(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// field follows a path of names from a pointer to a struct.
func field(root any, path ...string) reflect.Value {
	v := reflect.ValueOf(root)
	for _, name := range path {
		v = expose(reflect.Indirect(v).FieldByName(name))
	}
	return v
}
