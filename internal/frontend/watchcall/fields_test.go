package watchcall_test

import (
	"fmt"
	"reflect"
	"strings"
	"time"
	"unsafe"
)

// fields finds the numbers and flags of the front end by reflection, so that a new one cannot escape a test.
type fields struct {
	seen map[unsafe.Pointer]reflect.Type
	// named has all instances of each, under the name of its type and its field.
	named map[string][]reflect.Value
}

func fieldsOf(roots ...any) map[string][]reflect.Value {
	f := fields{map[unsafe.Pointer]reflect.Type{}, map[string][]reflect.Value{}}
	for _, root := range roots {
		f.walk(reflect.ValueOf(root), "")
	}
	return f.named
}

func ours(t reflect.Type) bool {
	_, name, _ := strings.Cut(t.PkgPath(), "keelhaul/internal/")
	// An imitation stands for the kernel.
	return (strings.HasPrefix(name, "frontend/") || name == "base/poll") && !strings.HasPrefix(name, "frontend/backend") && t.Name() != "imitation"
}

func (f fields) walk(v reflect.Value, name string) {
	switch t := v.Type(); v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() && f.seen[v.UnsafePointer()] != t {
			f.seen[v.UnsafePointer()] = t
			f.walk(v.Elem(), name)
		}
	case reflect.Interface:
		if !v.IsNil() {
			f.walk(v.Elem(), name)
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			f.walk(key, name)
			f.walk(value, name)
		}
	case reflect.Array, reflect.Slice:
		for i := 0; i < v.Len() && t.Elem().Kind() != reflect.Uint8; i++ {
			f.walk(v.Index(i), name)
		}
	case reflect.Struct:
		f.walkStruct(v, name)
	default:
		if v.CanAddr() && (v.CanInt() || v.CanUint() || v.Kind() == reflect.Bool) {
			f.named[name] = append(f.named[name], v)
		}
	}
}

func (f fields) walkStruct(v reflect.Value, name string) {
	switch t := v.Type(); {
	case t.PkgPath() == "sync/atomic" && strings.HasPrefix(t.Name(), "Pointer["):
		f.walk(reflect.NewAt(t.Field(0).Type.Elem().Elem(), v.FieldByName("v").UnsafePointer()), name)
	case t.PkgPath() == "sync/atomic":
		f.walk(v.FieldByName("v"), name)
	case t == reflect.TypeFor[time.Time]():
		f.walk(v.FieldByName("ext"), name)
	case ours(t):
		for i := range t.NumField() {
			if t.Name() == "checked" {
				f.walk(v.Field(i), name+"."+t.Field(i).Name)
			} else {
				f.walk(v.Field(i), fmt.Sprint(t, ".", t.Field(i).Name))
			}
		}
	}
}

// flip changes a number's lowest bit, or the one that is so many below its highest.
func flip(v reflect.Value, below int) {
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(v.UnsafeAddr())), v.Type().Size())
	if below == lowest {
		bytes[0] ^= 1
	} else {
		bytes[len(bytes)-1] ^= 0x80 >> below
	}
}

const lowest = -1
