package store

import (
	"encoding/binary"
	"unsafe"
)

// reserve is slabs that have been touched, and that no store has taken yet.
//
// In a virtual machine the first touch of a slab can take 5 ms, which is better
// not spent where writes are applied. And it takes a fiftieth of that if the
// memory was in use a second ago, as it was when a replica has just restarted.
var reserve = make(chan []byte, 8<<10)

// Reserve maps or unmaps one slab, on the way to so many bytes mapped in all and
// a few slabs to spare, and reports whether it did. Any goroutine may call it.
func Reserve(total uint64) (more bool) {
	mapped := Mapped()
	spare := int(min(mapped/64/slabSize, 16))
	switch have := len(reserve); {
	case have < spare || mapped+slabSize <= total && have < cap(reserve):
		data, ok := mapMemory(slabSize, true)
		if !ok {
			return false
		}
		for i := 0; i < len(data); i += 4 << 10 {
			data[i] = 1
		}
		binary.NativeEndian.PutUint64(data, address(data))
		select {
		case reserve <- data:
		default:
			unmapMemory(data)
		}
		return true
	case have > spare+1 && mapped > total+slabSize:
		unmapMemory(reserved())
		return true
	}
	return false
}

// reserved takes a slab from the reserve, or returns nil. A slab names its own
// address, since no scrubber would find rot in a pointer that waits here.
func reserved() []byte {
	select {
	case data := <-reserve:
		if len(data) == slabSize && binary.NativeEndian.Uint64(data) == address(data) {
			return data
		}
	default:
	}
	return nil
}

func address(data []byte) uint64 { return uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))) }
