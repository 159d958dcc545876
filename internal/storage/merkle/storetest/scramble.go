// Package storetest damages memory, for the tests of the store and the checkpoint store.
package storetest

import (
	"math/rand/v2"
	"reflect"
	"unsafe"
)

// Scramble damages one number, flag or slice length that can be reached from a
// pointer, and returns the path to it. Each field of a struct is as likely as
// any other, so that a counter is hit as often as a gigabyte. Interfaces are
// left alone.
func Scramble(random *rand.Rand, pointer any) string {
	for {
		if path, ok := scramble(random, reflect.ValueOf(pointer)); ok {
			return path
		}
	}
}

func scramble(random *rand.Rand, v reflect.Value) (path string, ok bool) {
	switch v.Kind() {
	case reflect.Pointer:
		if !v.IsNil() {
			return scramble(random, v.Elem())
		}
	case reflect.Struct:
		if v.NumField() > 0 {
			i := random.IntN(v.NumField())
			field := reflect.NewAt(v.Field(i).Type(), unsafe.Pointer(v.Field(i).UnsafeAddr())).Elem()
			path, ok = scramble(random, field)
			return "." + v.Type().Field(i).Name + path, ok
		}
	case reflect.Slice, reflect.Array:
		if v.Kind() == reflect.Slice && v.Len() > 0 && random.IntN(8) == 0 {
			v.SetLen(random.IntN(v.Len()))
			return " (length)", true
		}
		if v.Len() > 0 {
			return scramble(random, v.Index(random.IntN(v.Len())))
		}
	case reflect.Map:
		return scrambleMap(random, v)
	case reflect.Bool:
		v.SetBool(!v.Bool())
		return "", true
	case reflect.Int, reflect.Int64:
		v.SetInt(int64(garble(random, uint64(v.Int()), 64)))
		return "", true
	case reflect.Uint8, reflect.Uint16, reflect.Uint32, reflect.Uint64:
		v.SetUint(garble(random, v.Uint(), v.Type().Bits()))
		return "", true
	}
	return "", false
}

// scrambleMap drops or damages a tenth of a map whose keys are arrays of bytes.
// The keys decide which, since the order of a map cannot be replayed.
func scrambleMap(random *rand.Rand, v reflect.Value) (string, bool) {
	seed := random.Uint64()
	for _, key := range v.MapKeys() {
		random := rand.New(rand.NewPCG(seed, key.Index(0).Uint()))
		switch random.IntN(20) {
		case 0:
			v.SetMapIndex(key, reflect.Value{})
		case 1:
			value := reflect.New(v.Type().Elem())
			value.Elem().Set(v.MapIndex(key))
			scramble(random, value)
			v.SetMapIndex(key, value.Elem())
		}
	}
	return " (map)", v.Len() > 0
}

func garble(random *rand.Rand, n uint64, bits int) uint64 {
	return []uint64{n ^ 1<<random.IntN(bits), n + 1, n - 1, 0, random.Uint64(), 1<<(bits-1) - 1, 1<<64 - 1}[random.IntN(7)]
}
