package cli

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"
)

// The guard is a second process, between `keelhaul lock` and its command. It stops the command and
// all its descendants when a pipe from `keelhaul lock` closes, and so also when that is killed. It
// kills them at the last deadline that came down the pipe.
//
// A process group would not do. The command must stay in the terminal's group to read from it, and
// its steps may make groups of their own. So groups are only the last resort: Linux kills a guard
// that is still there at the deadline, and with any guard that dies, the steps in its snares.

// killAfter is how long a command has to stop once it has been asked to.
const killAfter = 2 * time.Second

// fuseLag lets a guard that is on time do its own work. It is half the margin of a lock of 1 s.
const fuseLag = 25 * time.Millisecond

// leaveAfter is how often the guard must hear from `keelhaul lock` after a command has succeeded, before
// it spares what that left running. The command may have ended on a signal that both were sent.
const leaveAfter = 8

// runGuarded runs a command until it or its term ends or stop is closed, and returns its exit status.
func (r *run) runGuarded(argv, env []string, term *term, stop <-chan struct{}) (int, error) {
	if _, err := exec.LookPath(argv[0]); err != nil {
		return 0, err
	}
	self, err := executable()
	if err != nil {
		return 0, err
	}
	// The guard's end keeps its number, since ExtraFiles would displace a file that is meant for the command.
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err != nil {
		return 0, os.NewSyscallError("socketpair", err)
	}
	syscall.CloseOnExec(ends[1])
	theirs, ours := os.NewFile(uintptr(ends[0]), "pipe"), os.NewFile(uintptr(ends[1]), "pipe")
	defer theirs.Close()
	defer ours.Close()
	wire, err := newTripwire()
	if err != nil {
		return 0, err
	}
	defer wire.release()
	pen := newPen()
	defer pen.remove()
	guard := exec.Command(self, append([]string{"guard", fmt.Sprint(theirs.Fd()), wire.String(), string(pen)}, argv...)...)
	guard.SysProcAttr = &syscall.SysProcAttr{Setsid: !hasTerminal()}
	guard.Args[0], guard.Env, guard.WaitDelay = os.Args[0], env, killAfter
	guard.Stdin, guard.Stdout, guard.Stderr = r.command.InOrStdin(), r.out(), r.command.ErrOrStderr()
	inherited, _ := children()
	adoptOrphans()
	if err := guard.Start(); err != nil {
		return 0, err
	}
	// At a terminal the command shares this process's group, which may be that of a script that called it.
	if guard.SysProcAttr.Setsid {
		wire.arm(-guard.Process.Pid)
	} else if syscall.Getpgrp() == os.Getpid() {
		wire.arm(-os.Getpid())
	}
	theirs.Close() // Once the guard has ended, writing fails.
	told, ended := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(told)
		term.tell(ours, stop, ended)
		_ = unix.Shutdown(ends[1], unix.SHUT_WR) // The guard may have ended.
	}()
	err = guard.Wait()
	close(ended)
	if <-told; guard.ProcessState == nil {
		return 0, err
	}
	if !wire.released() {
		takeOver(pen, inherited, term.deadline())
	}
	// The command may have ended before a guard that was killed.
	if status := uint8(0); binary.Read(ours, binary.BigEndian, &status) == nil {
		return int(status), nil
	}
	return statusOf(guard.ProcessState.Sys().(syscall.WaitStatus)), nil
}

// takeOver does the work of a guard that was killed or has crashed. It neither stops nor awaits the children
// that this process had before the guard, such as a `tee` that takes its output, and so waits for it in turn.
func takeOver(pen pen, inherited []int, deadline time.Duration) {
	stopDescendants(pen, func() map[int]int { return parents(inherited...) }, func() bool {
		for {
			if pid, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); err == syscall.ECHILD {
				return true
			} else if pid <= 0 {
				break
			}
		}
		// Each step is a child or descends from one, and that stays a child until it is reaped here.
		left, all := children()
		if all {
			inherited = slices.DeleteFunc(inherited, func(pid int) bool { return !slices.Contains(left, pid) })
		}
		return all && !slices.ContainsFunc(left, func(pid int) bool { return !slices.Contains(inherited, pid) })
	}, deadline)
}

func guardCommand() *cobra.Command {
	return &cobra.Command{
		Use: "guard PIPE TRIPWIRE PEN COMMAND [ARGUMENT...]", Args: cobra.MinimumNArgs(4), Hidden: true, DisableFlagParsing: true,
		RunE: func(_ *cobra.Command, args []string) error {
			pipe, err := strconv.Atoi(args[0])
			if err != nil {
				return err
			}
			syscall.CloseOnExec(pipe)
			wire, err := inheritTripwire(args[1])
			if err != nil {
				return err
			}
			status, err := guard(os.NewFile(uintptr(pipe), "pipe"), pen(args[2]), args[3:])
			if wire.release(); err == nil {
				exit(status)
			}
			return err
		},
	}
}

func guard(pipe io.ReadWriter, pen pen, argv []string) (status int, err error) {
	defer pen.remove()
	stop := make(chan os.Signal, 1)
	signal.Notify(stop, syscall.SIGTERM)
	deadlines := make(chan time.Duration)
	go func() {
		defer close(deadlines)
		for deadline := time.Duration(0); binary.Read(pipe, binary.BigEndian, &deadline) == nil; {
			deadlines <- deadline
		}
	}()
	deadline, held := <-deadlines
	if !held {
		return 0, io.ErrUnexpectedEOF
	}
	setFuse, err := newFuse()
	if err != nil {
		return 0, err
	}
	setFuse(deadline + fuseLag)
	defer setSnares()()
	adoptOrphans()
	runtime.LockOSThread() // The signal at a parent's death comes when its thread ends.
	command, err := pen.start(func() *exec.Cmd {
		command := exec.Command(argv[0], argv[1:]...)
		command.Stdin, command.Stdout, command.Stderr, command.SysProcAttr = os.Stdin, os.Stdout, os.Stderr, diesWithParent()
		return command
	})
	if err != nil {
		return 0, err
	}
	// What kills the process group of `keelhaul lock` must spare the guard. As a parent in the same session
	// it would pass for a shell, and Ctrl-Z would stop a group that nobody can continue.
	_, _ = syscall.Setsid() // Without a terminal it has its session already.

	ended, awaited := make(chan struct{}), command.Process.Pid
	childless := reap(func(pid int, how syscall.WaitStatus) {
		if pid == awaited {
			status, awaited = statusOf(how), 0
			_, _ = pipe.Write([]byte{uint8(status)}) // `keelhaul lock` may have been killed.
			close(ended)
		}
	})
	for running, heard := ended, 0; held; {
		select {
		case <-childless:
			return status, nil
		case <-running:
			running, held = nil, status == 0
		case next, open := <-deadlines:
			deadline, held = cmp.Or(next, deadline), open
			if setFuse(deadline + fuseLag); held && running == nil {
				if heard++; heard == leaveAfter {
					return 0, nil // What it has left running, such as a daemon, it meant to leave.
				}
			}
		case <-time.After(deadline - sharedClock()):
			held = false
		case <-stop:
			held = false
		}
	}
	stopDescendants(pen, parentsWith(command.Process.Pid, ended), func() bool { return closed(childless) }, deadline)
	return status, nil
}

// parentsWith adds a child to [parents] until it has ended, since the system may not list it.
func parentsWith(child int, ended <-chan struct{}) func() map[int]int {
	return func() map[int]int {
		parentOf := parents()
		if !closed(ended) {
			parentOf[child] = os.Getpid()
		}
		return parentOf
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

// reap reports the end of each child. It closes its result when there are no more.
func reap(ended func(pid int, how syscall.WaitStatus)) <-chan struct{} {
	childless := make(chan struct{})
	go func() {
		defer close(childless)
		for {
			var how syscall.WaitStatus
			if pid, err := syscall.Wait4(-1, &how, 0, nil); err == nil {
				ended(pid, how)
			} else if err != syscall.EINTR {
				return
			}
		}
	}()
	return childless
}

// stopDescendants asks them to stop, kills those that do not, by the deadline at the latest, and returns
// when all are gone.
func stopDescendants(pen pen, parents func() map[int]int, childless func() bool, deadline time.Duration) {
	const pause = 20 * time.Millisecond
	family := descendants{}
	family.signal(parents(), syscall.SIGTERM, syscall.SIGCONT)
	for deadline = min(deadline-pause, sharedClock()+killAfter); ; time.Sleep(pause) {
		if sharedClock() < deadline {
			family.signal(parents())
		} else {
			pen.kill()
			family.signal(parents(), syscall.SIGKILL)
		}
		if childless() && len(family) == 0 {
			return
		}
	}
}

// descendants remembers this process's, for systems on which an orphan passes to init.
type descendants map[int]bool

// signal brings the set up to date, and sends signals to all in it.
func (d descendants) signal(parentOf map[int]int, signals ...syscall.Signal) {
	self := os.Getpid()
	maps.DeleteFunc(d, func(pid int, _ bool) bool { return parentOf[pid] == 0 })
	// Parents come first, or a script would go on to its next step.
	order := slices.Sorted(maps.Keys(d))
	for known := -1; known != len(d); {
		known = len(d)
		for pid, parent := range parentOf {
			if !d[pid] && (parent == self || d[parent]) {
				d[pid], order = true, append(order, pid)
			}
		}
	}
	for _, signal := range signals {
		for _, pid := range order {
			_ = syscall.Kill(pid, signal) // It may have ended.
		}
	}
}

// statusOf reports a signal as a shell does.
func statusOf(status syscall.WaitStatus) int {
	if status.Signaled() {
		return 128 + int(status.Signal())
	}
	return status.ExitStatus()
}
