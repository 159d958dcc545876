package supervisor

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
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

// stallLog gives the program a full pipe for its log.
func (p *program) stallLog() {
	reader, writer, err := os.Pipe()
	p.must(err)
	p.t.Cleanup(func() { reader.Close(); writer.Close() })
	size, err := unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
	p.must(err)
	_, err = writer.WriteString(strings.Repeat("\n", size))
	p.must(err)
	p.Stderr = writer
}

func TestAStalledReaderOfTheLogStopsNobody(t *testing.T) {
	slow.Test(t)
	p := newProgram(t)
	p.stallLog()
	p.must(os.WriteFile(p.stage+"/chatter", nil, 0o600))
	worker, _ := p.start().worker(1)
	p.must(syscall.Kill(worker, syscall.SIGKILL))
	_, supervisor := p.worker(2)
	p.must(syscall.Kill(supervisor, syscall.SIGSEGV))
	eventually(t, "the old supervisor's end", func() bool { return isGone(supervisor) })
	_, heir := p.worker(3)
	p.must(syscall.Kill(heir, syscall.SIGTERM))
	eventually(t, "the heir's end", func() bool { return isGone(heir) })
}

// logThread returns a thread of a process that is in a write to standard error, or 0.
func logThread(pid int) (thread int) {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))
	for _, path := range paths {
		if call, _ := os.ReadFile(path + "/syscall"); strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " 0x2 ")) {
			thread, _ = strconv.Atoi(filepath.Base(path))
		}
	}
	return thread
}

// A kill ends a write to a full pipe, but not one to a disk that hangs. So a tracer plays the disk: it
// keeps the thread that writes the log from going away.
func TestKnownBugAHungDiskUnderTheLogKeepsAWorkerFromBeingReplaced(t *testing.T) {
	slow.Test(t)
	p := newProgram(t)
	p.stallLog()
	p.must(os.WriteFile(p.stage+"/chatter", nil, 0o600))
	worker, supervisor := p.start().worker(1)
	var thread int
	eventually(t, "a write of the log by the worker itself", func() bool {
		_, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", worker))
		thread = logThread(worker)
		return thread != 0 || err != nil
	})
	runtime.LockOSThread() // the thread is the tracer, and ends with the test
	if err := unix.PtraceSeize(thread); err != nil {
		t.Skip("cannot trace, or the worker was starved and has been replaced: ", err)
	}
	p.must(syscall.Kill(worker, syscall.SIGKILL))
	time.Sleep(5 * time.Second)
	var wrong error
	if len(p.workers()) == 1 {
		wrong = errors.New("the replica is down until the log's disk answers")
	}
	_, err := unix.Wait4(thread, nil, unix.WALL, nil)
	p.must(err)
	if _, parent := p.worker(2); parent != supervisor {
		t.Skip("the supervisor was starved, and has been replaced")
	}
	knownbug.Shows(t, wrong)
}

func TestTheLogKeepsItsOrderAndCountsWhatItDrops(t *testing.T) {
	reader, writer := io.Pipe()
	defer reader.Close()
	defer time.AfterFunc(time.Minute, func() { reader.Close() }).Stop()
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(newLogWriter(writer), nil)))
	const lines = 3 * queuedLines
	for n := range lines {
		slog.Info("chatter", "n", n)
	}
	kept := 0
	log := bufio.NewScanner(reader)
	for last := -1; log.Scan() && strings.Contains(log.Text(), "chatter"); kept++ {
		var n int
		_, number, _ := strings.Cut(log.Text(), " n=")
		if fmt.Sscan(number, &n); n <= last {
			t.Fatalf("%q came after line %d", log.Text(), last)
		}
		last = n
	}
	if kept < queuedLines || kept > queuedLines+1 || !strings.HasSuffix(log.Text(), fmt.Sprint(" lines=", lines-kept)) {
		t.Fatalf("kept %d lines of %d, and then said %q", kept, lines, log.Text())
	}
}
