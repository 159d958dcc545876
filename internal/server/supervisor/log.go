package supervisor

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// queuedLines is how many lines are kept for a reader of the log that has stalled.
	queuedLines = 256
	// How long a process waits for the reader: after a line, and before it exits.
	lineWait, exitWait = tick, 20 * tick
)

var stderr = newLogWriter(os.Stderr)

// Stderr returns standard error for a program that calls [Main]. A reader that stalls costs lines,
// and does not stop the process. Each write must be a whole line.
func Stderr() io.Writer { return stderr }

// logWriter leaves the writing to a goroutine of its own. It cannot make the file non-blocking
// instead, because other processes share that setting.
type logWriter struct {
	out io.Writer
	// pause sleeps for about a millisecond.
	pause func()

	start   sync.Once
	mu      sync.Mutex
	queue   chan *logLine
	last    atomic.Pointer[logLine] // the line that was queued last
	dropped atomic.Uint64
}

type logLine struct {
	text    []byte
	written atomic.Bool
}

func newLogWriter(out io.Writer) *logWriter {
	return &logWriter{out: out, pause: func() { time.Sleep(time.Millisecond) }, queue: make(chan *logLine, queuedLines)}
}

// Write waits briefly for the line to be written, so that a crash, a kill or an exec right after
// it loses nothing. It does not wait while an earlier line is overdue, so a stall costs one wait.
func (w *logWriter) Write(text []byte) (int, error) {
	w.start.Do(func() { go w.drain() })
	w.mu.Lock()
	defer w.mu.Unlock()
	line, overdue := &logLine{text: bytes.Clone(text)}, w.isBehind()
	select {
	case w.queue <- line:
		w.last.Store(line)
	default:
		w.dropped.Add(1)
	}
	if !overdue {
		w.wait(lineWait)
	}
	return len(text), nil
}

func (w *logWriter) isBehind() bool {
	last := w.last.Load()
	return last != nil && !last.written.Load()
}

func (w *logWriter) wait(limit time.Duration) {
	for began := time.Now(); w.isBehind() && time.Since(began) < limit; {
		w.pause()
	}
}

func (w *logWriter) drain() {
	for line := range w.queue {
		_, _ = w.out.Write(line.text) // there is nowhere to report it
		if len(w.queue) == 0 {
			if dropped := w.dropped.Swap(0); dropped > 0 {
				slog.Warn("dropped lines of this log while nobody read it", "lines", dropped)
			}
		}
		line.written.Store(true)
	}
}

// exit gives a slow reader some time to take the last lines.
func exit(code int) {
	stderr.wait(exitWait)
	os.Exit(code)
}
