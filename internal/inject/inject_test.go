package inject

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
	"github.com/keelhaul/keelhaul/internal/lab"
	"github.com/keelhaul/keelhaul/internal/shelf"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
	"github.com/keelhaul/keelhaul/internal/wal"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newReplica(t *testing.T) lab.Replica {
	dir := t.TempDir()
	_, err := config.Init(config.Plan{Dir: dir, Replicas: 3, BasePort: 2379}, func(*config.Config) error { return nil })
	check(t, err)
	r, err := lab.Find(config.Path(dir, 0))
	check(t, err)
	return r
}

func apply(t *testing.T, r lab.Replica, order Order) string {
	t.Helper()
	var log strings.Builder
	check(t, Apply(r, order, &log))
	if log.Len() == 0 {
		t.Fatalf("%s did not say what it did", order.Fault)
	}
	return log.String()
}

// withFiles gives a replica a mark and two data files, and returns a reader of the three.
func withFiles(t *testing.T, r lab.Replica) func() [][]byte {
	paths := []string{r.Mark, filepath.Join(r.DataDir, "a"), filepath.Join(r.DataDir, "b")}
	for i, path := range paths {
		check(t, os.WriteFile(path, bytes.Repeat([]byte{byte(i + 1)}, 1000), 0o600))
	}
	return func() (contents [][]byte) {
		for _, path := range paths {
			content, _ := os.ReadFile(path)
			contents = append(contents, content)
		}
		return contents
	}
}

func TestFileFaultsHitWhatTheyAreAimedAt(t *testing.T) {
	for _, c := range []struct {
		order      Order
		mark, data int // files changed
	}{
		{Order{Fault: "scribble", In: Mark, Bytes: 8}, 1, 0},
		{Order{Fault: "scribble", Count: 100}, 1, 2},
		{Order{Fault: "garble", In: Data}, 0, 1},
		{Order{Fault: "zero", In: "b"}, 0, 1},
		{Order{Fault: "truncate", Count: All}, 1, 2},
		{Order{Fault: "swap", In: Data}, 0, 2},
		{Order{Fault: "delete", In: Mark}, 1, 0},
		{Order{Fault: "destroy"}, 1, 2},
		{Order{Fault: "wipe", In: Data}, 0, 2},
	} {
		r := newReplica(t)
		read, saved := withFiles(t, r), t.TempDir()
		before := read()
		apply(t, r, Order{Fault: "save", Copy: saved})
		said := apply(t, r, c.order)
		after, changed := read(), [3]int{}
		for i := range after {
			if !bytes.Equal(before[i], after[i]) {
				changed[i] = 1
			}
		}
		if changed[0] != c.mark || changed[1]+changed[2] != c.data {
			t.Errorf("%+v changed %v", c.order, changed)
		}
		apply(t, r, Order{Fault: "restore", Copy: saved})
		if !slices.EqualFunc(read(), before, bytes.Equal) {
			t.Errorf("restore did not undo %+v", c.order)
		}
		if apply(t, r, c.order) != said || !slices.EqualFunc(read(), after, bytes.Equal) {
			t.Errorf("%+v did something else with the same seed", c.order)
		}
	}
}

func TestOneBitIsOneBit(t *testing.T) {
	r := newReplica(t)
	if err := Apply(r, Order{Fault: "scribble"}, io.Discard); !errors.Is(err, ErrNoTarget) {
		t.Fatal("with no files: ", err)
	}
	read := withFiles(t, r)
	before, flipped := slices.Concat(read()...), 0
	apply(t, r, Order{Fault: "scribble"})
	for i, b := range slices.Concat(read()...) {
		flipped += bits.OnesCount8(b ^ before[i])
	}
	if flipped != 1 {
		t.Fatal(flipped, " bits flipped")
	}
}

// reopen returns what the real log makes of a replica's files.
func reopen(t *testing.T, r lab.Replica) (*wal.Log, wal.Recovered, map[sum.Hash]string) {
	records := map[sum.Hash]string{}
	log, found, err := wal.Open(disk.OS(r.DataDir), disk.OS(filepath.Dir(r.Mark)), filepath.Base(r.Mark), r.Binding(), wal.Options{Secret: r.Secret[:]},
		func(name sum.Hash, data []byte) (uint64, bool) {
			records[name] = string(data)
			return 0, true
		})
	check(t, err)
	return log, found, records
}

func TestForgedRecordsPassTheLogsChecksums(t *testing.T) {
	r := newReplica(t)
	log, _, _ := reopen(t, r)
	var previous sum.Hash
	for i := range 10 {
		data := fmt.Appendf(previous[:], "record %d follows the one named before it", i)
		previous = sum.Of(data)
		check(t, log.Append([]wal.Record{{Name: previous, Data: data}}, []byte("mark")))
	}
	check(t, log.Close())
	apply(t, r, Order{Fault: "forge-record", Count: 3})
	log, found, records := reopen(t, r)
	defer log.Close()
	wrong := 0
	for name, data := range records {
		if sum.Of([]byte(data)) != name {
			wrong++
		}
	}
	if len(records) != 10 || wrong != 3 || string(found.Mark) != "mark" {
		t.Fatalf("%d of %d records are wrong, and the mark is %q", wrong, len(records), found.Mark)
	}
}

func TestForgedMarksAndTailsAreWellFormed(t *testing.T) {
	for _, fault := range []string{"forge-mark", "overflow", "forge-tail"} {
		r := newReplica(t)
		first, notary := core.Found(r.Secret[:], 3, 0), core.NewNotary(r.Secret[:], 3, 0)
		log, _, _ := reopen(t, r)
		check(t, errors.Join(log.Append(nil, core.Encode(nil, &first)), log.Close()))
		apply(t, r, Order{Fault: fault, Count: 2})

		log, found, records := reopen(t, r)
		check(t, log.Close())
		var mark core.Mark
		check(t, core.Decode(found.Mark, &mark))
		signed := mark
		notary.SignMark(&signed)
		if signed.Signature != mark.Signature || (mark.Signature == first.Signature) != (fault == "forge-tail") {
			t.Errorf("%s left the mark %+v", fault, mark)
		}
		if fault == "overflow" && !(notary.Certifies(&mark.Promise) && mark.Promise.Ballot.Round > math.MaxInt64) {
			t.Errorf("the promise is %+v", mark.Promise)
		}
		if fault == "forge-tail" && len(records) != 2 {
			t.Errorf("the tail has %d records", len(records))
		}
		for _, data := range records {
			var record core.Record
			if check(t, core.Decode([]byte(data), &record)); !record.Intact() || notary.Authenticates(&record.Entry) {
				t.Errorf("the tail has %+v", record)
			}
		}
	}
}

func newStore(offHeap bool) *store.Store {
	s := store.New(store.Options{OffHeap: offHeap})
	for i := range 40_000 {
		s.Put(fmt.Appendf(nil, "key %06d", i), bytes.Repeat([]byte{'v'}, 200))
	}
	return s
}

func TestForgedPieceBreaksItsCheckpoint(t *testing.T) {
	r, state := newReplica(t), newStore(false)
	held := func(save bool) bool {
		s, err := shelf.Open(disk.OS(r.DataDir), shelf.Options{})
		check(t, err)
		defer s.Close()
		if save {
			s.Save(state.Snapshot())
		}
		for range 20 {
			s.Tick(0)
			for more := true; more; {
				_, more = s.Step()
			}
		}
		_, err = s.Load(state.Root(), nil, store.Options{}, new(sync.Mutex), func() {})
		return err == nil
	}
	if !held(true) || !held(false) {
		t.Fatal("the checkpoint was not saved")
	}
	apply(t, r, Order{Fault: "forge-piece"})
	if held(false) {
		t.Fatal("the checkpoint is still whole")
	}
}

// TestMain lets the test program play a supervisor, and a worker with a real store.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		os.Exit(m.Run())
	}
	if os.Args[len(os.Args)-1] != "worker" {
		worker := exec.Command(os.Args[0], append(os.Args[1:], "worker")...)
		worker.Stdin, worker.Stdout = os.Stdin, os.Stdout
		_ = worker.Run()
		return
	}
	s, beats := newStore(true), new(atomic.Uint64)
	go func() {
		for range time.Tick(10 * time.Millisecond) {
			beats.Add(1)
		}
	}()
	root := s.Root()
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for s.Err() == nil && !s.Scrub(1<<20) {
		}
		overflowed := beats.Load() > math.MaxInt64 || beats.Load() < 25
		fmt.Printf("damaged=%v changed=%v overflowed=%v\n", s.Err() != nil, s.Root() != root, overflowed)
	}
}

func TestMemoryFaults(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	for want, order := range map[string]Order{
		"damaged=true":               {Fault: "memory", In: Chunks, Count: 5, Bytes: 8},
		"damaged=false changed=true": {Fault: "forge-chunk"},
		"overflowed=true":            {Fault: "counters", Count: All},
	} {
		t.Run(order.Fault, func(t *testing.T) {
			r := newReplica(t)
			serve := exec.Command(os.Args[0], "serve", "--config", config.Path(filepath.Dir(r.Mark), 0))
			serve.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			in, _ := serve.StdinPipe()
			out, _ := serve.StdoutPipe()
			check(t, serve.Start())
			defer serve.Wait()
			defer syscall.Kill(-serve.Process.Pid, syscall.SIGKILL)
			lines := bufio.NewScanner(out)
			ask := func() string {
				fmt.Fprintln(in)
				lines.Scan()
				return lines.Text()
			}
			for ask() != "damaged=false changed=false overflowed=false" {
			}
			said := apply(t, r, order)
			if got := ask(); !strings.Contains(got, want) {
				t.Fatalf("the worker says %q after:\n%s", got, said)
			}
		})
	}
}
