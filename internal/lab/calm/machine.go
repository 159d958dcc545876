package calm

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

const (
	// pace is the pause between two runs of a probe.
	pace = 50 * time.Millisecond
	// late is two thirds of the silence after which replicas elect.
	late = 100 * time.Millisecond
)

// A probe says what shows that the machine has been starved since its last run, if anything does. It asks
// the clock and the kernel, never a replica. One that sleeps, deadlocks or crashes leaves no such evidence.
type probe func() (evidence string)

func probes(t testing.TB) []probe {
	file, err := os.Create(filepath.Join(t.TempDir(), "probe"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { file.Close() })
	return []probe{ticker(), stolen(), heldThreads(), slowDisk(file)}
}

func ticker() probe {
	last := time.Now()
	return func() string {
		now := time.Now()
		by := now.Sub(last) - pace
		if last = now; by < late {
			return ""
		}
		return fmt.Sprint("the test's ticker was late by ", by)
	}
}

func slowDisk(file *os.File) probe {
	return func() string {
		began := time.Now()
		if _, err := file.WriteAt([]byte{0}, 0); err != nil || file.Sync() != nil || time.Since(began) < 2*late {
			return ""
		}
		return fmt.Sprint("the test's own write to disk took ", time.Since(began))
	}
}

// stolen sees the host take away a virtual processor that the test may use, while the others go on.
func stolen() probe {
	status, _ := os.ReadFile("/proc/self/status")
	_, mask, _ := strings.Cut(string(status), "Cpus_allowed:")
	var ours big.Int
	ours.SetString("0"+strings.ReplaceAll(field(strings.Fields(mask), 0), ",", ""), 16)
	before := map[int]time.Duration{}
	return func() (evidence string) {
		stat, _ := os.ReadFile("/proc/stat")
		for line := range strings.Lines(string(stat)) {
			fields := strings.Fields(line)
			cpu, err := strconv.Atoi(strings.TrimPrefix(field(fields, 0), "cpu"))
			if err != nil || ours.Bit(cpu) == 0 {
				continue
			}
			total := time.Duration(number(fields, 8)) * 10 * time.Millisecond
			if old, known := before[cpu]; known && total-old >= late {
				evidence = fmt.Sprint("a processor was stolen for ", total-old)
			}
			before[cpu] = total
		}
		return evidence
	}
}

// heldThreads sees a thread of the test's processes that could run and is not let: it waits for a
// processor, or a tracer has stopped it.
func heldThreads() probe {
	var threads []string
	var listed time.Time
	before := map[string]time.Duration{}
	return func() (evidence string) {
		if time.Since(listed) > time.Second {
			threads, listed = ourThreads(), time.Now()
		}
		for _, thread := range threads {
			total := time.Duration(number(readFields(thread+"/schedstat"), 1))
			if old, known := before[thread]; known && total-old >= late {
				evidence = fmt.Sprint("a thread waited for a processor for ", total-old)
			} else if field(readFields(thread+"/stat"), 0) == "t" {
				evidence = "a thread was stopped from outside"
			}
			before[thread] = total
		}
		return evidence
	}
}

// ourThreads lists the directories of the threads of this process and of its descendants.
func ourThreads() (threads []string) {
	children := map[string][]string{}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		parent := "/proc/" + field(readFields(process+"/stat"), 1)
		children[parent] = append(children[parent], process)
	}
	for ours := []string{fmt.Sprint("/proc/", os.Getpid())}; len(ours) > 0; ours = append(ours[1:], children[ours[0]]...) {
		found, _ := filepath.Glob(ours[0] + "/task/*")
		threads = append(threads, found...)
	}
	return threads
}

// readFields returns the fields of a file in /proc, after the program's name if it has one.
func readFields(path string) []string {
	text, _ := os.ReadFile(path)
	return strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
}

func field(fields []string, i int) string {
	if i >= len(fields) {
		return ""
	}
	return fields[i]
}

func number(fields []string, i int) int64 {
	n, _ := strconv.ParseInt(field(fields, i), 10, 64)
	return n
}
