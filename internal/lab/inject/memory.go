package inject

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"
)

// inMemory runs a fault on the worker's memory, or on the supervisor's.
func inMemory(fault func(j *job, pid int, m *memory) error) func(*job) error {
	return func(j *job) error {
		supervisor, pid := j.Processes()
		if j.Supervisor {
			pid = supervisor
		}
		if pid == 0 {
			return fmt.Errorf("%w: the process is not running", ErrNoTarget)
		}
		m, err := openMemory(pid)
		if err == nil {
			defer m.Close()
			err = fault(j, pid, m)
		}
		// Dying of the first few bytes is one way to take an injection. A process
		// that has started itself afresh keeps its id, and its old memory just ends.
		afresh := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, syscall.ESRCH)
		if a, b := j.Processes(); afresh || err != nil && a != pid && b != pid {
			j.say("process %d ended meanwhile", pid)
			return nil
		}
		return err
	}
}

func scribbleMemory(j *job, pid int, m *memory) error {
	regions := slices.DeleteFunc(m.regions, func(r region) bool {
		return !(j.In == "" || j.In == r.part() || j.In == Small && r.part() != Chunks)
	})
	sizes := make([]int64, len(regions))
	for i, r := range regions {
		sizes[i] = r.size
	}
	return j.scatter(sizes, func(i int, offset int64) error {
		r := regions[i]
		what, err := j.damage(m, r.start+offset, r.size-offset)
		if errors.Is(err, syscall.EIO) {
			what, err = "no longer mapped", nil
		}
		j.say("process %d, %s, %#x: %s", pid, r.part(), r.start+offset, what)
		return err
	})
}

// overflowCounters needs no symbols: a counter is a word that has risen a
// little each time that it is looked at. That finds heartbeats, ticks,
// positions and indexes, and the runtime's own counters too.
func overflowCounters(j *job, pid int, m *memory) error {
	const interval, smallStep = 100 * time.Millisecond, 1 << 14
	type counter struct {
		address int64
		value   uint64
	}
	rose := func(from, to uint64) bool { return 0 < from && from < to && to-from < smallStep }
	var counters []counter
	images := m.copyHeap()
	time.Sleep(interval)
	for _, before := range images {
		after := make([]byte, len(before.data))
		if _, err := m.ReadAt(after, before.start); err != nil {
			continue
		}
		for at := 0; at < len(after); at += 8 {
			if now := binary.NativeEndian.Uint64(after[at:]); rose(binary.NativeEndian.Uint64(before.data[at:]), now) && !m.maps(now) {
				counters = append(counters, counter{before.start + int64(at), now})
			}
		}
	}
	for range 2 {
		time.Sleep(interval)
		var rising []counter
		for _, c := range counters {
			var word [8]byte
			if _, err := m.ReadAt(word[:], c.address); err == nil && rose(c.value, binary.NativeEndian.Uint64(word[:])) {
				rising = append(rising, counter{c.address, binary.NativeEndian.Uint64(word[:])})
			}
		}
		counters = rising
	}
	if len(counters) == 0 {
		return fmt.Errorf("%w: no word of the heap is counting", ErrNoTarget)
	}
	for _, i := range j.some(len(counters)) {
		c, huge := counters[i], j.nearMaximum()
		if _, err := m.WriteAt(binary.NativeEndian.AppendUint64(nil, huge), c.address); err != nil {
			return err
		}
		j.say("process %d, %#x, one of %d counters: %d became %d", pid, c.address, len(counters), c.value, huge)
	}
	return nil
}
