package checksum

import (
	"runtime"
	"testing"
	"unsafe"
)

func TestHashDependsOnTheKey(t *testing.T) {
	a, b, data := NewKey([32]byte{1}), NewKey([32]byte{31: 1}), []byte("setpoint")
	if a.Of(data) == b.Of(data) || Salted(1, data) == Salted(1<<63|1, data) {
		t.Error("two keys give the same hash")
	}
}

func TestDamagedKeyGivesNoHash(t *testing.T) {
	damaged := []Key{{}}
	for bit := range 8 * unsafe.Sizeof(Key{}) {
		key := NewKey([32]byte{1, 2, 3})
		(*[unsafe.Sizeof(key)]byte)(unsafe.Pointer(&key))[bit/8] ^= 1 << (bit % 8)
		damaged = append(damaged, key)
	}
	for _, key := range damaged {
		func() {
			defer func() {
				if _, ok := recover().(runtime.Error); !ok {
					t.Errorf("%x gave a hash", key)
				}
			}()
			key.Of([]byte("setpoint"))
		}()
	}
}
