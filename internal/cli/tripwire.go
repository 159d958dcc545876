package cli

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// A tripwire is the two ends of a pipe. Once it is armed, Linux kills a process or a group when the pipe
// closes. So that works even if all who hold it are killed. `keelhaul lock` and its guard share one.
type tripwire [2]int

// newTripwire returns one that the next child inherits.
func newTripwire() (w tripwire, err error) {
	err = unix.Pipe(w[:])
	return w, os.NewSyscallError("pipe", err)
}

func (w tripwire) String() string { return fmt.Sprint(w[0], ",", w[1]) }

// inheritTripwire takes what String gave, and keeps the tripwire from this process's children.
func inheritTripwire(text string) (w tripwire, err error) {
	first, second, _ := strings.Cut(text, ",")
	for i, end := range [...]string{first, second} {
		if w[i], err = strconv.Atoi(end); err != nil {
			return w, err
		}
	}
	w.keepFromChildren()
	return w, nil
}

func (w tripwire) keepFromChildren() {
	syscall.CloseOnExec(w[0])
	syscall.CloseOnExec(w[1])
}

// released reports whether the other process has called release. An exit status would not
// say so, since a Go program that crashes exits with 2, as its command might.
func (w tripwire) released() bool {
	flags, err := unix.FcntlInt(uintptr(w[0]), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_NONBLOCK != 0
}

// release disarms the tripwire for both processes, marks it as released, and closes it.
func (w tripwire) release() {
	for _, end := range w {
		_, _ = unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_NONBLOCK)
	}
	unix.Close(w[0])
	unix.Close(w[1])
}

func hasTerminal() bool {
	terminal, err := os.OpenFile("/dev/tty", os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err == nil {
		terminal.Close()
	}
	return err == nil
}
