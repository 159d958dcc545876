package supervisor

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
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
