package sim

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/heap"
)

// worker runs seeds in a process of its own. In a shared heap, every garbage collection would hold
// up every CPU. Also, a seed that spins or overflows its stack then fails only itself.
type worker struct {
	command func() *exec.Cmd
	// process is nil until the first seed, and after one that it did not survive.
	process *exec.Cmd
	orders  io.WriteCloser
	results *json.Decoder
}

// order and report are what a worker is sent, and what it sends back.
type (
	order struct {
		Seed     uint64
		Replicas int
	}
	report struct {
		Result
		Err string
	}
)

const (
	// spinning is about a hundred times what the longest seed takes.
	spinning = 10 * time.Minute
	// garbage is how much a worker makes between collections, at the least.
	garbage = 128 << 20
)

var errWorkerEnded = errors.New("its process has ended")

func (w *worker) run(seed uint64, replicas int) Result {
	r, err := w.ask(order{seed, replicas})
	if err != nil {
		return Result{Seed: seed, Replicas: replicas, Class: ClassOf(seed, replicas), Err: fmt.Errorf("%w: %w", errWorkerEnded, errors.Join(w.stop(), err))}
	}
	if r.Err != "" {
		r.Result.Err = errors.New(r.Err)
	}
	return r.Result
}

func (w *worker) ask(o order) (r report, err error) {
	if w.process == nil {
		if err := w.start(); err != nil {
			return r, err
		}
	}
	process := w.process.Process
	defer time.AfterFunc(spinning, func() { _ = process.Signal(syscall.SIGQUIT) }).Stop()
	if err = json.NewEncoder(w.orders).Encode(o); err == nil {
		err = w.results.Decode(&r)
	}
	return r, err
}

func (w *worker) start() error {
	process := w.command()
	process.Env, process.Stderr = append(process.Environ(), "GOMAXPROCS=1"), os.Stderr
	// An interrupt is for the campaign, which lets each seed finish.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	orders, err := process.StdinPipe()
	if err != nil {
		return err
	}
	results, err := process.StdoutPipe()
	if err != nil {
		return err
	}
	if err = process.Start(); err == nil {
		w.process, w.orders, w.results = process, orders, json.NewDecoder(results)
	}
	return err
}

func (w *worker) stop() error {
	process := w.process
	if w.process = nil; process == nil {
		return nil
	}
	_ = w.orders.Close() // it may have gone already
	return process.Wait()
}

// work is the main loop of a worker's process. It ends when its input does.
func work(in io.Reader, out io.Writer) error {
	// The live heap is tiny. A slice that is never touched spaces the collections out
	// more evenly than a high GOGC, under which pages keep going back to the system.
	heap.UseHugePages(4 * garbage)
	defer runtime.KeepAlive(make([]byte, garbage))

	for orders := json.NewDecoder(in); orders.More(); {
		var o order
		if err := orders.Decode(&o); err != nil {
			return err
		}
		r := report{Result: RunSeed(o.Seed, o.Replicas, nil)}
		if r.Result.Err != nil {
			r.Err = r.Result.Err.Error()
		}
		if err := json.NewEncoder(out).Encode(r); err != nil {
			return err
		}
	}
	return nil
}
