package disk

import (
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's asynchronous reads keep a device busy from one thread. A goroutine for each read would take a thread each.

// queueDepth is how many reads a queue takes at once.
const queueDepth = 128

// idleQueues keeps the kernel's queues, since it takes tens of milliseconds to destroy one.
var idleQueues = make(chan uintptr, 4)

// control and completion are struct iocb and struct io_event of linux/aio_abi.h. Zero is the operation pread.
type (
	control struct {
		index          uint64
		_              [3]uint32
		fd             uint32
		buffer, length uint64
		offset         int64
		_              [2]uint64
	}
	completion struct {
		index, _  uint64
		result, _ int64
	}
)

// readAbreast makes as many of the reads as the kernel lets it, and reports whether one was refused as misaligned.
func readAbreast(reads []deviceRead) (misaligned bool) {
	if len(reads) == 0 {
		return false
	}
	var queue uintptr
	select {
	case queue = <-idleQueues:
	default:
		if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, queueDepth, uintptr(unsafe.Pointer(&queue)), 0); errno != 0 {
			return false
		}
	}
	sound := true
	for part := range slices.Chunk(reads, queueDepth) {
		sound = sound && submitAndWait(queue, part)
	}
	if sound {
		select {
		case idleQueues <- queue:
			queue = 0
		default:
		}
	}
	if queue != 0 {
		_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, queue, 0, 0) // which waits for any read that is left
	}
	return slices.ContainsFunc(reads, func(r deviceRead) bool { return r.got == -int(unix.EINVAL) })
}

// submitAndWait reports whether the queue is empty again.
func submitAndWait(queue uintptr, reads []deviceRead) bool {
	controls, list, done := make([]control, len(reads)), make([]*control, len(reads)), make([]completion, len(reads))
	for i, r := range reads {
		buffer := uintptr(unsafe.Pointer(unsafe.SliceData(r.data)))
		controls[i] = control{index: uint64(i), fd: uint32(r.file.Fd()), buffer: uint64(buffer), length: uint64(len(r.data)), offset: r.offset}
		list[i] = &controls[i]
	}
	defer runtime.KeepAlive(reads)
	left, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, queue, uintptr(len(list)), uintptr(unsafe.Pointer(&list[0])))
	if errno != 0 {
		return false
	}
	for left > 0 {
		n, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS, queue, left, left, uintptr(unsafe.Pointer(&done[0])), 0, 0)
		if errno == unix.EINTR {
			continue
		} else if errno != 0 {
			return false
		}
		for _, c := range done[:n] {
			reads[c.index].got = int(c.result)
		}
		left -= n
	}
	return true
}

// surelyAbsent reports whether most of a range is known not to be in the page cache. Before Linux 6.5 only a read
// can tell, which is worth it only for a long range.
func surelyAbsent(file *os.File, offset, length int64) bool {
	if length >= bulk {
		return !resident(file, offset, length)
	}
	cached, known := cachedBytes(file, offset, length)
	return known && 2*cached <= length
}
