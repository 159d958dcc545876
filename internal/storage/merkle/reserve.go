package merkle

import (
	"encoding/binary"
	"unsafe"
)

// reserve holds slabs whose pages are already faulted in, and that no store has taken yet.
//
// In a virtual machine, faulting in a slab can take 5 ms, which should not delay the goroutine that
// applies writes. It takes a fiftieth of that if the memory was in use a second ago, as is the case
// just after a replica restarts.
var reserve = make(chan []byte, 8<<10)

// Reserve maps or unmaps one slab, and reports whether it did. Repeated calls converge on total
// bytes mapped, with a few slabs to spare. Any goroutine may call Reserve.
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

// reserved takes a slab from the reserve, or returns nil. Each slab begins with its own address,
// which is checked here, since no scrubber covers the pointers in the channel.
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
