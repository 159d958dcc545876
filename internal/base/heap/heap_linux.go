package heap

import (
	"runtime/debug"
	"sync"

	"golang.org/x/sys/unix"
)

var advised sync.Once

// UseHugePages asks for the next size bytes of the heap to be on huge pages.
// Call it once, at the start.
//
// Go leaves that to the system's default, which is often to wait to be asked.
// The advice outlasts the slice that it is given for, and Go fills the lowest
// free addresses first. It is only advice, so a refusal is no error.
func UseHugePages(size int) {
	advised.Do(func() {
		_ = unix.Madvise(make([]byte, size), unix.MADV_HUGEPAGE)
		debug.FreeOSMemory()
	})
}
