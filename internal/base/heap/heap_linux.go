package heap

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

var (
	advised sync.Once
	// start is the address at which the advice begins.
	start atomic.Uintptr
)

// UseHugePages asks for the next size bytes of the heap to be on huge pages.
// Call it once, at the start.
//
// Go leaves that to the system's default, which is often to wait to be asked.
// The advice outlasts the slice that it is given for, and Go fills the lowest
// free addresses first. It is only advice, so a refusal is no error.
func UseHugePages(size int) {
	advised.Do(func() {
		start.Store(uintptr(unsafe.Pointer(unsafe.SliceData(make([]byte, size)))))
		ExtendHugePages(size)
		debug.FreeOSMemory()
	})
}

// ExtendHugePages makes that advice, if it was given, cover size bytes. It holds only
// as far as the heap has grown, since Go maps each further part afresh.
func ExtendHugePages(size int) {
	if address := start.Load(); address != 0 {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(size), unix.MADV_HUGEPAGE)
	}
}
