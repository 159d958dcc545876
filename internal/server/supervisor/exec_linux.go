package supervisor

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preparedExec is a call of execve whose arguments were laid out beforehand in
// read-only memory, so that making it needs neither the heap nor the runtime.
type preparedExec struct{ path, arguments, environment uintptr }

func prepareExec(path string, arguments, environment []string) (preparedExec, error) {
	const word = int(unsafe.Sizeof(uintptr(0)))
	// One table of pointers, then the strings. A nil ends each list.
	table := (len(arguments) + 1 + len(environment) + 1) * word
	texts := slices.Concat(arguments, environment, []string{path})
	size := table
	for _, text := range texts {
		size += len(text) + 1
	}
	block, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return preparedExec{}, os.NewSyscallError("mmap", err)
	}
	base, free := uintptr(unsafe.Pointer(&block[0])), table
	place := func(text string) uintptr {
		address := base + uintptr(free)
		free += copy(block[free:], text) + 1
		return address
	}
	pointers := unsafe.Slice((*uintptr)(unsafe.Pointer(&block[0])), table/word)
	for i, text := range arguments {
		pointers[i] = place(text)
	}
	for i, text := range environment {
		pointers[len(arguments)+1+i] = place(text)
	}
	prepared := preparedExec{place(path), base, base + uintptr((len(arguments)+1)*word)}
	return prepared, os.NewSyscallError("mprotect", unix.Mprotect(block, unix.PROT_READ))
}

func (p preparedExec) exec() error {
	_, _, errno := unix.RawSyscall(unix.SYS_EXECVE, p.path, p.arguments, p.environment)
	return os.NewSyscallError("execve", errno)
}
