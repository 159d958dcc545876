package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
)

const stageVariable = "SUPERVISOR_TEST_STAGE"

// TestMain lets this binary play the program. Each worker appends its pid and
// its supervisor's to the file "workers", and refuses if the file "refuse" exists.
// The first to find the file "leak" takes more memory than it says, and the first to find "hang" hangs.
// If the file "chatter" exists, each begins by logging more lines than can be queued.
func TestMain(m *testing.M) {
	stage := os.Getenv(stageVariable)
	if stage == "" {
		os.Exit(m.Run())
	}
	slog.SetDefault(slog.New(slog.NewTextHandler(Stderr(), nil)))
	Main(func(ctx context.Context, report func(uint64)) error {
		const needs = 256 << 20
		progress := func() { report(needs) }
		_, absent := os.Stat(stage + "/refuse")
		progress()
		if _, err := os.Stat(stage + "/chatter"); err == nil {
			for range 2 * queuedLines {
				slog.Info("chatter")
			}
		}
		roll, err := os.OpenFile(stage+"/workers", os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
		if err != nil {
			return err
		}
		fmt.Fprintln(roll, os.Getpid(), os.Getppid())
		if absent == nil {
			return Refuse(errors.New("as asked"))
		}
		for ; ctx.Err() == nil; time.Sleep(tick) {
			if os.Remove(stage+"/leak") == nil {
				defer runtime.KeepAlive(bytes.Repeat([]byte{1}, needs))
			}
			if os.Remove(stage+"/hang") == nil {
				return hang(stage, progress)
			}
			progress()
		}
		return os.WriteFile(stage+"/stopped", nil, 0o600)
	})
}

// hang writes a port's address to the file "address", accepts a client, and falls silent. A child process keeps
// both sockets open after the worker is killed, as a thread that waits for a disk would.
func hang(stage string, progress func()) error {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return err
	}
	if err := os.WriteFile(stage+"/address", fmt.Appendln(nil, listener.Addr()), 0o600); err != nil {
		return err
	}
	var client *net.TCPConn
	for client == nil {
		progress()
		listener.SetDeadline(time.Now().Add(tick))
		client, _ = listener.AcceptTCP()
	}
	holder := exec.Command("sleep", "600")
	for _, socket := range []interface{ File() (*os.File, error) }{listener, client} {
		file, _ := socket.File()
		holder.ExtraFiles = append(holder.ExtraFiles, file)
	}
	defer runtime.KeepAlive(holder)
	return holder.Run()
}

type program struct {
	*exec.Cmd
	t     *testing.T
	stage string
}

func newProgram(t *testing.T) *program {
	t.Parallel()
	p := &program{Cmd: exec.Command(os.Args[0]), t: t, stage: t.TempDir()}
	p.Env = append(os.Environ(), stageVariable+"="+p.stage)
	p.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return p
}

func (p *program) must(err error) {
	p.t.Helper()
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *program) start() *program {
	p.must(p.Start())
	p.t.Cleanup(func() {
		syscall.Kill(-p.Process.Pid, syscall.SIGKILL)
		p.Wait()
	})
	return p
}

func (p *program) workers() []string {
	text, _ := os.ReadFile(p.stage + "/workers")
	lines := strings.Split(string(text), "\n")
	return lines[:len(lines)-1]
}

// worker waits for the nth worker.
func (p *program) worker(n int) (pid, supervisor int) {
	p.t.Helper()
	eventually(p.t, fmt.Sprint("worker ", n), func() bool { return len(p.workers()) >= n })
	fmt.Sscan(p.workers()[n-1], &pid, &supervisor)
	return pid, supervisor
}

func isGone(pid int) bool {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	return err != nil || strings.Contains(string(stat), ") Z ")
}

func TestWorkerIsReplaced(t *testing.T) {
	p := newProgram(t).start()
	for n, fault := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL, syscall.SIGABRT} {
		worker, _ := p.worker(n + 1)
		p.must(syscall.Kill(worker, fault))
		if _, supervisor := p.worker(n + 2); supervisor != p.Process.Pid || !isGone(worker) {
			t.Fatalf("%v: the old worker lives, or the supervisor changed", fault)
		}
	}
}

func TestSwollenWorkerIsReplaced(t *testing.T) {
	p := newProgram(t).start()
	worker, _ := p.worker(1)
	if time.Sleep(2 * excessMemoryTicks * tick); isGone(worker) {
		t.Fatal("a sound worker was replaced")
	}
	p.must(os.WriteFile(p.stage+"/leak", nil, 0o600))
	if p.worker(2); !isGone(worker) {
		t.Fatal("the old worker lives")
	}
}

func TestWorkerHangsUpBeforeItIsKilled(t *testing.T) {
	// The worker has only half a second for it, so a starved machine gets more than one try.
	p := newProgram(t).start()
	for n := 1; n <= 5; n++ {
		p.worker(n)
		os.Remove(p.stage + "/address")
		p.must(os.WriteFile(p.stage+"/hang", nil, 0o600))
		var text []byte
		eventually(t, "the port", func() bool { text, _ = os.ReadFile(p.stage + "/address"); return bytes.HasSuffix(text, []byte("\n")) })
		address := strings.TrimSpace(string(text))
		client, err := net.Dial("tcp", address)
		p.must(err)
		p.worker(n + 1)
		client.SetDeadline(time.Now().Add(time.Second))
		_, err = client.Read(make([]byte, 1))
		client.Close()
		if next, refused := net.Dial("tcp", address); refused == nil {
			next.Close()
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
	t.Fatal("clients are left waiting for a worker that was killed")
}

// A parent cannot reap a child until the child's tracer has.
func TestWorkerThatOutlivesItsKillIsReported(t *testing.T) {
	p := newProgram(t)
	log, err := os.Create(p.stage + "/log")
	p.must(err)
	defer log.Close()
	p.Stderr = log
	worker, _ := p.start().worker(1)
	runtime.LockOSThread() // the thread is the tracer, and ends with the test
	if err := unix.PtraceSeize(worker); err != nil {
		t.Skip("cannot trace: ", err)
	}
	p.must(syscall.Kill(worker, syscall.SIGKILL))
	eventually(t, "the report", func() bool {
		text, _ := os.ReadFile(log.Name())
		return bytes.Contains(text, []byte("does not end"))
	})
	_, err = unix.Wait4(worker, nil, unix.WALL, nil)
	p.must(err)
	p.worker(2)
}

func TestCrashedSupervisorIsReplaced(t *testing.T) {
	p := newProgram(t).start()
	worker, supervisor := p.worker(1)
	p.must(syscall.Kill(supervisor, syscall.SIGSEGV))
	next, heir := p.worker(2)
	eventually(t, "the end of the old pair", func() bool { return isGone(worker) && isGone(supervisor) })
	if group, _ := syscall.Getpgid(next); group != p.Process.Pid {
		t.Fatal("the new pair left the process group")
	}
	p.must(syscall.Kill(next, syscall.SIGKILL))
	if _, parent := p.worker(3); parent != heir {
		t.Fatal("the heir does not supervise")
	}
}

func TestDamagedArgumentsAreNotPassedOn(t *testing.T) {
	const given = "127.0.0.1:2379"
	p := newProgram(t)
	p.Args = append(p.Args, given)
	worker, _ := p.start().worker(1)
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", worker))
	p.must(err)
	const argumentsEnd = 46 // counted from the state
	end, _ := strconv.ParseInt(strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))[argumentsEnd], 10, 64)
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", worker), os.O_WRONLY, 0)
	if err != nil {
		t.Skip("this user may not write another process's memory: ", err)
	}
	defer memory.Close()
	_, err = memory.WriteAt([]byte("8"), end-2)
	p.must(err)
	next, _ := p.worker(2)
	if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", next)); !bytes.Contains(line, []byte(given)) {
		t.Fatalf("the next worker has %q", line)
	}
}

func TestPauseReplacesNobody(t *testing.T) {
	for name, sign := range map[string]int{"both": -1, "supervisor": 1} {
		t.Run(name, func(t *testing.T) {
			p := newProgram(t).start()
			worker, supervisor := p.worker(1)
			time.Sleep(3 * tick)
			p.must(syscall.Kill(sign*supervisor, syscall.SIGSTOP))
			time.Sleep((silenceTicks + 10) * tick)
			p.must(syscall.Kill(sign*supervisor, syscall.SIGCONT))
			time.Sleep(10 * tick)
			if isGone(worker) || isGone(supervisor) || len(p.workers()) != 1 {
				t.Fatal(p.workers())
			}
		})
	}
}

// Each stop and each resumption of the worker sends the supervisor a signal.
func TestAWorkerThatStuttersKeepsItsSupervisor(t *testing.T) {
	slow.Test(t)
	p := newProgram(t).start()
	worker, supervisor := p.worker(1)
	for range 2 * (silenceTicks + 15) {
		p.must(syscall.Kill(worker, syscall.SIGSTOP))
		time.Sleep(tick / 4)
		p.must(syscall.Kill(worker, syscall.SIGCONT))
		time.Sleep(tick / 4)
	}
	if isGone(worker) || isGone(supervisor) || len(p.workers()) != 1 {
		t.Fatal(p.workers())
	}
}

func TestKillTakesEvenAStoppedWorker(t *testing.T) {
	p := newProgram(t).start()
	worker, supervisor := p.worker(1)
	p.must(errors.Join(syscall.Kill(worker, syscall.SIGSTOP), syscall.Kill(supervisor, syscall.SIGKILL)))
	eventually(t, "the worker's end", func() bool { return isGone(worker) })
}

// Corruption can end a supervisor before any of its code runs, which looks the same as a kill.
func TestKnownBugASupervisorThatDiesOutrightNeedsAServiceManager(t *testing.T) {
	p := newProgram(t).start()
	worker, supervisor := p.worker(1)
	p.must(syscall.Kill(supervisor, syscall.SIGKILL))
	eventually(t, "the end of the old pair", func() bool { return isGone(worker) && isGone(supervisor) })
	time.Sleep(time.Second)
	var wrong error
	if len(p.workers()) == 1 {
		wrong = errors.New("the replica is down")
	}
	knownbug.Shows(t, wrong)
}

func TestStopIsClean(t *testing.T) {
	for sign, signal := range map[int]syscall.Signal{1: syscall.SIGTERM, -1: syscall.SIGINT} {
		t.Run(signal.String(), func(t *testing.T) {
			p := newProgram(t).start()
			worker, supervisor := p.worker(1)
			p.must(errors.Join(syscall.Kill(sign*supervisor, signal), p.Wait()))
			if _, err := os.Stat(p.stage + "/stopped"); err != nil || !isGone(worker) {
				t.Fatal(err)
			}
		})
	}
}

func TestOnlyTheFirstWorkerMayRefuse(t *testing.T) {
	p := newProgram(t)
	p.must(os.WriteFile(p.stage+"/refuse", nil, 0o600))
	if output, err := p.CombinedOutput(); err == nil || string(output) != "keelhaul: as asked\n" {
		t.Fatalf("%v: %q", err, output)
	}

	p.must(os.Remove(p.stage + "/refuse"))
	p.Cmd = &exec.Cmd{Path: p.Path, Args: p.Args, Env: p.Env, SysProcAttr: p.SysProcAttr}
	worker, _ := p.start().worker(2)
	p.must(errors.Join(os.WriteFile(p.stage+"/refuse", nil, 0o600), syscall.Kill(worker, syscall.SIGKILL)))
	p.worker(5)
}

func TestSystemdHearsReadyAndWatchdog(t *testing.T) {
	p := newProgram(t)
	address := &net.UnixAddr{Net: "unixgram", Name: filepath.Join(p.stage, "n")}
	systemd, err := net.ListenUnixgram(address.Net, address)
	p.must(err)
	defer systemd.Close()
	p.must(systemd.SetDeadline(time.Now().Add(40 * time.Second)))
	p.Env = append(p.Env, "NOTIFY_SOCKET="+address.Name, "WATCHDOG_USEC=10000000")
	p.start()
	buffer := make([]byte, 64)
	for _, want := range []string{"READY=1", "WATCHDOG=1", "WATCHDOG=1"} {
		for n := 0; string(buffer[:n]) != want; p.must(err) {
			n, err = systemd.Read(buffer)
		}
	}
}

// The pause has the supervisor learn of both at the same moment.
func TestStopThatComesAsTheWorkerDiesIsNotLost(t *testing.T) {
	for round := range 8 {
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			p := newProgram(t).start()
			worker, supervisor := p.worker(1)
			p.must(syscall.Kill(supervisor, syscall.SIGSTOP))
			eventually(t, "the pause", func() bool { return isHeldUp(supervisor) })
			p.must(syscall.Kill(worker, syscall.SIGKILL))
			eventually(t, "the worker's end", func() bool { return isGone(worker) })
			p.must(errors.Join(syscall.Kill(supervisor, syscall.SIGTERM), syscall.Kill(supervisor, syscall.SIGCONT)))
			eventually(t, "the supervisor's end", func() bool { return isGone(supervisor) })
		})
	}
}

// A tracer holds one thread just before it exits, and so before it lets go of the worker's files.
func TestSupervisorHangsUpForAWorkerThatOutlivesAKillFromOutside(t *testing.T) {
	slow.Test(t)
	p := newProgram(t).start()
	p.must(os.WriteFile(p.stage+"/hang", nil, 0o600))
	var text []byte
	eventually(t, "the port", func() bool { text, _ = os.ReadFile(p.stage + "/address"); return bytes.HasSuffix(text, []byte("\n")) })
	address := strings.TrimSpace(string(text))
	worker, _ := p.worker(1)
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", worker))
	thread := worker
	for _, path := range threads {
		if id, _ := strconv.Atoi(filepath.Base(path)); id != worker {
			thread = id
		}
	}
	handle, err := unix.PidfdOpen(thread, unix.PIDFD_THREAD)
	if err != nil {
		t.Skip("Linux is too old, or the worker was starved and has been replaced: ", err)
	}
	defer unix.Close(handle)
	runtime.LockOSThread() // the thread is the tracer, and ends with the test
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(thread), 0, unix.PTRACE_O_TRACEEXIT, 0, 0); errno != 0 {
		t.Skip("cannot trace: ", errno)
	}
	lent, err := unix.PidfdGetfd(handle, 0, 0)
	if err != nil {
		t.Skip("cannot borrow files: ", err)
	}
	unix.Close(lent)
	client, err := net.Dial("tcp", address)
	syscall.Kill(worker, syscall.SIGKILL)
	if err != nil || len(p.workers()) > 1 {
		t.Skip("the worker was starved, and has been replaced: ", err)
	}
	defer client.Close()
	client.SetDeadline(time.Now().Add(time.Minute))
	if _, err = client.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection to the killed worker is open and silent")
	}
}

// The child that keeps the sockets stands in for a thread that a Linux before 6.9 lets nobody borrow them from.
func TestKnownBugAHungWorkerThatIsKilledFromOutsideLeavesSilentSockets(t *testing.T) {
	p := newProgram(t).start()
	p.must(os.WriteFile(p.stage+"/hang", nil, 0o600))
	var text []byte
	eventually(t, "the port", func() bool { text, _ = os.ReadFile(p.stage + "/address"); return bytes.HasSuffix(text, []byte("\n")) })
	n := len(p.workers())
	worker, _ := p.worker(n)
	client, err := net.Dial("tcp", strings.TrimSpace(string(text)))
	if err != nil {
		t.Skip("the worker was starved, and has been replaced: ", err)
	}
	defer client.Close()
	time.Sleep(time.Second) // for the child to take the sockets
	syscall.Kill(worker, syscall.SIGKILL)
	p.worker(n + 1)
	client.SetDeadline(time.Now().Add(2 * time.Second))
	var wrong error
	if _, err = client.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		wrong = errors.New("the connection to the killed worker is open and silent")
	}
	knownbug.MayShow(t, wrong)
}
