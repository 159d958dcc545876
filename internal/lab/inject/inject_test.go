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

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newReplica(t *testing.T) cluster.Replica {
	dir := t.TempDir()
	_, err := config.Init(config.Plan{Dir: dir, Replicas: 3, BasePort: 2379}, func(*config.Config) error { return nil })
	check(t, err)
	r, err := cluster.Find(config.Path(dir, 0))
	check(t, err)
	r.RunDir = t.TempDir()
	return r
}

func apply(t *testing.T, r cluster.Replica, order Order) string {
	t.Helper()
	var log strings.Builder
	check(t, Apply(r, order, &log))
	if log.Len() == 0 {
		t.Fatalf("%s did not say what it did", order.Fault)
	}
	return log.String()
}

// withFiles gives a replica a mark and two data files, and returns a reader of the three.
func withFiles(t *testing.T, r cluster.Replica) func() [][]byte {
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

func TestRestoreOfSomeFilesLeavesTheOthersCurrent(t *testing.T) {
	r := newReplica(t)
	read, saved := withFiles(t, r), t.TempDir()
	old := read()
	apply(t, r, Order{Fault: "save", Copy: saved})
	apply(t, r, Order{Fault: "destroy"})
	want := append(read()[:2], old[2])
	if apply(t, r, Order{Fault: "restore", In: "b", Copy: saved}); !slices.EqualFunc(read(), want, bytes.Equal) {
		t.Error("it did not restore just that file")
	}
}

func TestRunDirectoryIsHitWhenNamedOrByAReboot(t *testing.T) {
	for _, c := range []struct {
		order Order
		hit   bool
	}{
		{Order{Fault: "scribble", In: Run}, true},
		{Order{Fault: "garble", In: Run}, true},
		{Order{Fault: "reboot"}, true},
		{Order{Fault: "wipe"}, true},
		{Order{Fault: "wipe", In: Data}, true},
		{Order{Fault: "wipe", In: Keys}, false},
		{Order{Fault: "destroy"}, false},
		{Order{Fault: "restore", Copy: t.TempDir()}, false},
	} {
		r, content := newReplica(t), make([]byte, 100)
		withFiles(t, r)
		own, neighbours := server.RunFile(r.Config), filepath.Join(r.RunDir, "neighbour.mark")
		check(t, errors.Join(os.WriteFile(own, content, 0o600), os.WriteFile(neighbours, content, 0o600)))
		apply(t, r, c.order)
		if after, _ := os.ReadFile(own); bytes.Equal(after, content) == c.hit {
			t.Errorf("%+v: want the file hit: %v", c.order, c.hit)
		}
		if after, _ := os.ReadFile(neighbours); !bytes.Equal(after, content) {
			t.Errorf("%+v hit another replica's file", c.order)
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
func reopen(t *testing.T, r cluster.Replica) (*wal.Log, wal.Recovered, map[checksum.Hash]string) {
	records := map[checksum.Hash]string{}
	log, found, err := wal.Open(disk.OS(r.DataDir), disk.OS(filepath.Dir(r.Mark)), filepath.Base(r.Mark), r.Binding(), wal.Options{Secret: r.Secret[:]},
		func(name checksum.Hash, data []byte) (uint64, bool) {
			records[name] = string(data)
			return 0, true
		})
	check(t, err)
	return log, found, records
}

func TestForgedRecordsPassTheLogsChecksums(t *testing.T) {
	r := newReplica(t)
	log, _, _ := reopen(t, r)
	var previous checksum.Hash
	for i := range 10 {
		data := fmt.Appendf(previous[:], "record %d follows the one named before it", i)
		previous = checksum.Of(data)
		check(t, log.Append([]wal.Record{{Name: previous, Data: data}}, []byte("mark")))
	}
	check(t, log.Close())
	apply(t, r, Order{Fault: "forge-record", Count: 3})
	log, found, records := reopen(t, r)
	defer log.Close()
	wrong := 0
	for name, data := range records {
		if checksum.Of([]byte(data)) != name {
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
		first, signer := protocol.FirstMark(r.Secret[:], 3, 0), protocol.NewSigner(r.Secret[:], 3, 0)
		log, _, _ := reopen(t, r)
		check(t, errors.Join(log.Append(nil, protocol.Encode(nil, &first)), log.Close()))
		apply(t, r, Order{Fault: fault, Count: 2})

		log, found, records := reopen(t, r)
		check(t, log.Close())
		var mark protocol.Mark
		check(t, protocol.Decode(found.Mark, &mark))
		signed := mark
		signer.SignMark(&signed)
		if signed.Signature != mark.Signature || (mark.Signature == first.Signature) != (fault == "forge-tail") {
			t.Errorf("%s left the mark %+v", fault, mark)
		}
		if fault == "overflow" && !(signer.Certifies(&mark.Promise) && mark.Promise.Ballot.Round > math.MaxInt64) {
			t.Errorf("the promise is %+v", mark.Promise)
		}
		if fault == "forge-tail" && len(records) != 2 {
			t.Errorf("the tail has %d records", len(records))
		}
		for _, data := range records {
			var record protocol.Record
			if check(t, protocol.Decode([]byte(data), &record)); !record.Intact() || signer.Authenticates(&record.Entry) {
				t.Errorf("the tail has %+v", record)
			}
		}
	}
}

func newStore(key checksum.Key, offHeap bool) *merkle.Store {
	s := merkle.New(merkle.Options{Key: key, OffHeap: offHeap})
	for i := range 40_000 {
		s.Put(fmt.Appendf(nil, "key %06d", i), bytes.Repeat([]byte{'v'}, 200))
	}
	return s
}

func TestForgedPieceBreaksItsCheckpoint(t *testing.T) {
	r := newReplica(t)
	state := newStore(r.HashKey, false)
	held := func(save bool) bool {
		s, err := checkpoint.Open(disk.OS(r.DataDir), checkpoint.Options{Key: r.HashKey})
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
		_, err = s.Load(state.Root(), nil, merkle.Options{Key: r.HashKey}, new(sync.Mutex), func() {})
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
	c, err := config.Load(os.Args[3])
	if err != nil {
		panic(err)
	}
	s, beats := newStore(c.HashKey, true), new(atomic.Uint64)
	// The counter soon wraps round, so the overflow is remembered.
	var overflowed, stalled atomic.Bool
	go func() {
		for last := time.Now(); ; last = time.Now() {
			time.Sleep(10 * time.Millisecond)
			if beats.Add(1)-1 > math.MaxInt64 {
				overflowed.Store(true)
			}
			if time.Since(last) > 90*time.Millisecond {
				stalled.Store(true)
			}
		}
	}()
	root := fmt.Sprint(s.Root()) // as text, since the forger rewrites every copy of the hash
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		for s.Err() == nil && !s.Scrub(1<<20) {
		}
		for before := beats.Load(); beats.Load()-before < 2; {
			time.Sleep(time.Millisecond)
		}
		fmt.Printf("damaged=%v changed=%v overflowed=%v stalled=%v\n", s.Err() != nil, fmt.Sprint(s.Root()) != root, overflowed.Load(), stalled.Swap(false))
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
			got, err := hurtWorker(t, order)
			// A counter that stands still for a tenth of a second is rightly passed over.
			for try := 0; try < 20 && order.Fault == "counters" && strings.Contains(got, "overflowed=false stalled=true"); try++ {
				got, err = hurtWorker(t, order)
			}
			if err != nil || !strings.Contains(got, want) {
				t.Fatalf("the worker says %q (%v)", got, err)
			}
		})
	}
}

// hurtWorker applies an order to a new worker, and returns what the worker then says.
func hurtWorker(t *testing.T, order Order) (string, error) {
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
	if got := ask(); !strings.HasPrefix(got, "damaged=false changed=false overflowed=false") {
		t.Fatalf("a new worker says %q", got)
	}
	var said strings.Builder
	err := Apply(r, order, &said)
	if t.Log(&said); err == nil && said.Len() == 0 {
		t.Fatalf("%s did not say what it did", order.Fault)
	}
	return ask(), err
}
