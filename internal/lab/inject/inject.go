// Package inject corrupts a replica's memory and files from outside its process. It stands in for
// radiation, firmware bugs and half-written disks. Tests call [Apply], and [Command] offers the
// same faults on the command line.
//
// A seed fixes every random choice, but what a choice hits also depends on what the replica holds
// at that moment.
package inject

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/storage/checkpoint/slotmap"
)

// ErrNoTarget means that the replica has nothing for this fault to damage.
var ErrNoTarget = errors.New("nothing to damage")

// What a fault can be aimed at, besides the parts of memory.
const (
	Data = "data"
	Mark = "mark"
	// Run is the replica's file in the run directory. It is hit only when named, and by a wipe.
	Run = "run"
	// Config and Keys are the files that a replica only reads, and Spares its own copies of them.
	// They are hit only when named.
	Config = "config"
	Keys   = "keys"
	Spares = "spares"
	// Checkpoints is what the names of the checkpoint store's files have in common.
	Checkpoints = "pieces-"
	// Maps is the same for the map from which a replica starts cold.
	Maps = slotmap.Prefix
	// Small is all memory but the chunks, which would otherwise take nearly every hit.
	Small = "small"
)

// All is a Count that takes every file, or every counter.
const All = math.MaxInt32

// Order says what to do to a replica.
type Order struct {
	Fault string
	// In narrows the target: to a part of memory; or to Mark, Data, Run, Config, Keys or
	// Spares; or to the data files whose path contains it.
	In string
	// Count is how many places are hit; at least one.
	Count int
	// Bytes is how many random bytes go to each place. Zero flips a single bit.
	Bytes int
	// Supervisor aims at the supervisor's memory instead of the worker's.
	Supervisor bool
	// Copy is the directory that save fills and restore reads.
	Copy string
	// At is the Unix time at which overflow-seal shows the seal that it has forged. Without
	// it, a late injection forges one of the epoch that an early one has opened.
	At   int64
	Seed uint64
}

type fault struct {
	name, about string
	apply       func(*job) error
}

var faults = []fault{
	{"memory", "random bytes or bits, spread evenly over resident writable memory", inMemory(scribbleMemory)},
	{"counters", "set counters in live memory to nearly 2^64", inMemory(overflowCounters)},
	{"scribble", "random bytes or bits, spread evenly over the files", scribbleFiles},
	{"garble", "fill whole files with random bytes", onFiles(garble)},
	{"zero", "fill whole files with zeros", onFiles(zero)},
	{"truncate", "cut files short", onFiles(truncate)},
	{"swap", "exchange the contents of two files", onFiles(swap)},
	{"delete", "delete files", onFiles(remove)},
	{"destroy", "fill every file with random bytes", destroy},
	{"wipe", "leave an empty disk, which takes a reboot", wipe},
	{"reboot", "delete the file in the run directory, so that a stopped replica starts as after a boot", reboot},
	{"save", "copy the files to --copy, and damage nothing", save},
	{"restore", "replace the files by --copy: old ones, or another replica's; no reboot", restore},
	{"forge-chunk", "a wrong record in live memory, under a hash tree that agrees", inMemory(forgeChunk)},
	{"forge-piece", "a wrong record in a checkpoint's chunk or patch, under a valid checksum", forgeBlob},
	{"forge-record", "a wrong request in a stopped replica's log, under a valid checksum", inLog(forgeRecord)},
	{"forge-tail", "lengthen a stopped replica's log with well-chained entries that no leader made", inLog(onMark(forgeTail))},
	{"forge-mark", "nonsense ballots and positions in a stopped replica's mark, which it has signed", inLog(onMark(forgeMark))},
	{"overflow", "a ballot near 2^64 in a stopped replica's mark, certified by the whole group", inLog(onMark(overflow))},
	{"overflow-seal", "show a running replica an index near 2^64, sealed by the whole group", overflowSeal},
}

type job struct {
	cluster.Replica
	Order
	noise  *rand.ChaCha8
	random *rand.Rand
	log    io.Writer
}

// Apply carries out an order, and writes a line to log for each thing it did.
func Apply(replica cluster.Replica, order Order, log io.Writer) error {
	i := slices.IndexFunc(faults, func(f fault) bool { return f.name == order.Fault })
	if i < 0 {
		return fmt.Errorf("there is no fault called %q", order.Fault)
	}
	if forges := strings.HasPrefix(order.Fault, "forge") || strings.HasPrefix(order.Fault, "overflow"); forges && !replica.HasKeys() {
		return fmt.Errorf("%s needs the replica's keys and formats: use the keelhaul-lab of the server's version", order.Fault)
	}
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], order.Seed)
	order.Count = max(order.Count, 1)
	noise := rand.NewChaCha8(seed)
	return faults[i].apply(&job{replica, order, noise, rand.New(noise), log})
}

func (j *job) say(format string, args ...any) {
	fmt.Fprintf(j.log, "%s: %s\n", j.Name, fmt.Sprintf(format, args...))
}

// some chooses Count of n things.
func (j *job) some(n int) []int { return j.random.Perm(n)[:min(n, j.Count)] }

// scatter hits Count places, each byte of the targets being as likely as any other.
func (j *job) scatter(sizes []int64, hit func(target int, offset int64) error) error {
	ends, total := make([]int64, len(sizes)), int64(0)
	for i, size := range sizes {
		total += size
		ends[i] = total
	}
	if total == 0 {
		return fmt.Errorf("%w in %q", ErrNoTarget, j.In)
	}
	for range j.Count {
		at := j.random.Int64N(total)
		i := sort.Search(len(ends), func(i int) bool { return ends[i] > at })
		if err := hit(i, at-(ends[i]-sizes[i])); err != nil {
			return err
		}
	}
	return nil
}

// damage changes at most room bytes at an offset, and says how.
func (j *job) damage(target interface {
	io.ReaderAt
	io.WriterAt
}, offset, room int64) (string, error) {
	data := make([]byte, min(int64(max(j.Bytes, 1)), room))
	what := fmt.Sprintf("%d random bytes", len(data))
	if j.Bytes > 0 {
		_, _ = j.noise.Read(data)
	} else {
		if _, err := target.ReadAt(data, offset); err != nil {
			return "could not be read", err
		}
		bit := j.random.IntN(8)
		data[0] ^= 1 << bit
		what = fmt.Sprint("flipped bit ", bit)
	}
	_, err := target.WriteAt(data, offset)
	return what, err
}

func (j *job) nearMaximum() uint64 { return math.MaxUint64 - j.random.Uint64N(4) }
