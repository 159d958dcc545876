package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

var tiny = Options{Secret: []byte("secret"), Block: 32, Segment: 1024, Spares: 2, Slice: 256, LargestMark: 40}

// rig is a log on fake disks.
type rig struct {
	*Log
	t           testing.TB
	data, marks *disk.Memory
	binding     [16]byte
	recovered   Recovered
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, data: disk.NewMemory(0), marks: disk.NewMemory(0)}
	r.reopen()
	return r
}

func record(position uint64) Record {
	data := order.AppendUint64(nil, position)
	data = append(data, bytes.Repeat([]byte{byte(position)}, int(position*37%200))...)
	if position%29 == 0 {
		data = append(data, make([]byte, 1500)...) // more than a segment
	}
	return Record{Name: checksum.Of(data), Position: position, Data: data}
}

func markAt(position uint64) []byte { return fmt.Appendf(nil, "head %d", position) }

func (r *rig) open() (err error) {
	r.Log, r.recovered, err = Open(r.data, r.marks, "mark", r.binding, tiny, func(name checksum.Hash, data []byte) (uint64, bool) {
		if checksum.Of(data) != name {
			r.t.Fatalf("was offered a wrong record %v", name)
		}
		return order.Uint64(data), true
	})
	return err
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) reopen() { r.t.Helper(); r.must(r.open()) }

func (r *rig) add(first, last uint64) {
	r.t.Helper()
	for p := first; p <= last; p++ {
		r.must(r.Append([]Record{record(p)}, markAt(p)))
	}
}

func (r *rig) missing(first, last uint64) (missing []uint64) {
	for p := first; p <= last; p++ {
		if data, err := r.Read(record(p).Name); err != nil || !bytes.Equal(data, record(p).Data) {
			missing = append(missing, p)
		}
	}
	return missing
}

// holds reopens the log and wants these records, and the last one's mark in both places.
func (r *rig) holds(first, last uint64) {
	r.t.Helper()
	r.reopen()
	missing := r.missing(first, last)
	if len(missing) > 0 || !bytes.Equal(r.recovered.Mark, markAt(last)) || !bytes.Equal(r.recovered.Copy, markAt(last)) {
		r.t.Fatalf("want %d to %d: missing %v, recovered %q", first, last, missing, r.recovered)
	}
}

func (r *rig) scrubAwhile() (lost []checksum.Hash) {
	for range 2 * patrolCalls {
		names, err := r.Scrub(256)
		r.must(err)
		lost = append(lost, names...)
	}
	return lost
}

func (r *rig) files() []string {
	names, _ := r.data.List()
	return names
}

func TestPowerCutsAndFullDisksLoseNothing(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t)
		r.add(1, 1)
		floor, head, tried := uint64(1), uint64(1), uint64(1)
		arm := func() { []*disk.Memory{r.data, r.marks}[random.IntN(2)].CutPowerAt(random.IntN(8)) }
		for range 80 {
			var err error
			switch random.IntN(10) {
			case 0:
				arm()
			case 1:
				r.data.SetCapacity(int64(random.IntN(2)) * (r.data.Used() + random.Int64N(300)))
			case 2:
				floor = max(floor, head-min(head, 5))
				r.Trim(floor)
			case 3, 4:
				err = r.Maintain()
			case 5:
				var lost []checksum.Hash
				if lost, err = r.Scrub(500); len(lost) > 0 {
					t.Fatalf("seed %d: the scrubber saw damage", seed)
				}
			default:
				tried = max(tried, head+2)
				if err = r.Append([]Record{record(head + 1), record(head + 2)}, markAt(head+2)); err == nil {
					head += 2
				}
			}
			if !errors.Is(err, disk.ErrPowerCut) {
				if !errors.Is(err, disk.ErrFull) {
					r.must(err)
				}
				continue
			}
			for err != nil {
				r.data.Crash(random)
				r.marks.Crash(random)
				arm()
				if err = r.open(); !errors.Is(err, disk.ErrPowerCut) {
					r.must(err)
				}
			}
			if bytes.Equal(r.recovered.Mark, markAt(tried)) {
				head = tried
			}
			if missing := r.missing(floor, head); len(missing) > 0 || !bytes.Equal(r.recovered.Mark, markAt(head)) {
				t.Fatalf("seed %d: at %d missing %v, recovered %q", seed, head, missing, r.recovered)
			}
			if c := r.recovered.Copy; !bytes.Equal(c, markAt(head)) && !bytes.Equal(c, markAt(head+2)) {
				t.Fatalf("seed %d: at %d the copy is %q", seed, head, c)
			}
		}
	}
}

func TestRetryAfterATornMarkKeepsItsCopy(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t)
		r.add(1, 2)
		r.marks.CutPowerAt(1)
		for p := uint64(3); p <= 4; p++ {
			if r.Append([]Record{record(p)}, markAt(p)) == nil {
				t.Fatal("the mark's device did not fail")
			}
		}
		r.marks.Crash(random)
		if r.reopen(); r.recovered.Mark == nil {
			t.Fatalf("seed %d: no mark", seed)
		}
	}
}

func TestOneFlippedBitCostsAtMostOneRecord(t *testing.T) {
	r := newRig(t)
	r.add(1, 12)
	for _, name := range r.files() {
		for i := range r.data.Bytes(name) {
			r.data.Bytes(name)[i] ^= 1 << (i % 8)
			r.reopen()
			if missing := r.missing(1, 12); len(missing) > 1 {
				t.Fatalf("%s byte %d cost %v", name, i, missing)
			}
			r.data.Bytes(name)[i] ^= 1 << (i % 8)
		}
	}
}

func TestDamageNeverYieldsAnOlderMark(t *testing.T) {
	r := newRig(t)
	r.add(1, 6)
	before := r.data.Clone()
	r.add(7, 7)
	data, marks, slot := r.data.Clone(), r.marks.Clone(), r.Log.marks.slot
	for damaged := range 1 << slots {
		for _, log := range []*disk.Memory{data, before, disk.NewMemory(0)} {
			r.data.Restore(log)
			r.marks.Restore(marks)
			for i := range slots {
				r.marks.Bytes("mark")[i*slot+headerSize] ^= byte(damaged >> i & 1)
			}
			r.reopen()
			mayBeLost := damaged&0b0011 == 0b0011 || damaged&0b1100 == 0b1100
			if got := r.recovered.Mark; !bytes.Equal(got, markAt(7)) && (got != nil || !mayBeLost) {
				t.Fatalf("slots %04b damaged: mark %q", damaged, got)
			}
			r.add(8, 8)
			r.holds(8, 8)
		}
	}
}

func TestCopyOutranksAnOldMarkFile(t *testing.T) {
	r := newRig(t)
	r.add(1, 3)
	old := r.marks.Clone()
	for _, last := range []uint64{20, 22} {
		r.add(4, last)
		r.marks.Restore(old)
		r.reopen()
		r.scrubAwhile()
		r.reopen()
		if !bytes.Equal(r.recovered.Mark, markAt(3)) || !bytes.Equal(r.recovered.Copy, markAt(last)) {
			t.Fatalf("%q", r.recovered)
		}
	}
}

func TestCountersNearTheirLimits(t *testing.T) {
	for _, forged := range []uint64{math.MaxUint64 - 2, math.MaxInt64 - 100, math.MaxInt64 + 100, 1 << 62} {
		r := newRig(t)
		r.add(1, 5)
		r.tail = newTail(nil, 0, forged)
		r.Log.marks.adopt(newMarkAt(forged, markAt(5)))
		r.add(6, 7)
		for p := uint64(8); p < 20; p++ {
			r.reopen()
			r.add(p, p)
			r.holds(1, p)
		}
	}
}

func TestAnotherSeatGivesRecordsButNoMark(t *testing.T) {
	r := newRig(t)
	r.add(1, 10)
	r.binding[0]++
	r.reopen()
	if r.recovered.Mark != nil || r.recovered.Copy != nil || len(r.missing(1, 10)) > 0 {
		t.Fatalf("%q", r.recovered)
	}
	r.add(11, 30)
	r.holds(1, 30)
}

func TestValueCannotImitateAFrame(t *testing.T) {
	r := newRig(t)
	guessed := newCodec(r.binding, Options{Block: tiny.Block})
	value := make([]byte, 200)
	guessed.encode(value, headerSize, newMarkAt(9, []byte("fake")).frame(kindCopy))
	r.codec.encode(value[100:], 0, newMarkAt(9, []byte("a backup")).frame(kindCopy))
	r.must(r.Append([]Record{{Name: checksum.Of(value), Data: value}}, nil))
	r.data.Bytes(r.files()[0])[5] ^= 1
	if r.reopen(); r.recovered.Copy != nil {
		t.Fatalf("%q", r.recovered)
	}
}

func TestScrubNoticesAndHeals(t *testing.T) {
	other := newRig(t)
	other.add(100, 140)
	for name, damage := range map[string]func(*disk.Memory, string){
		"deleted":     func(m *disk.Memory, f string) { m.Delete(f) },
		"replaced":    func(m *disk.Memory, f string) { m.Replace(f, []byte("junk")) },
		"truncated":   func(m *disk.Memory, f string) { m.Overwrite(f, m.Bytes(f)[:70]) },
		"zeroed":      func(m *disk.Memory, f string) { clear(m.Bytes(f)) },
		"flipped":     func(m *disk.Memory, f string) { m.Bytes(f)[len(m.Bytes(f))/2] ^= 4 },
		"overwritten": func(m *disk.Memory, f string) { m.Overwrite(f, other.data.Bytes("log-0002")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.add(1, 20)
			for _, file := range r.files() {
				damage(r.data, file)
			}
			damage(r.marks, "mark")
			lost := r.scrubAwhile()
			for p := uint64(1); p <= 20; p++ {
				if slices.Contains(lost, record(p).Name) {
					r.must(r.Append([]Record{record(p)}, nil))
				}
			}
			if len(lost) == 0 {
				t.Fatal("nothing was lost")
			}
			r.holds(1, 20)
		})
	}
}

func TestStrangersWriteIsNoticedBeforeTheSweepComes(t *testing.T) {
	r := newRig(t)
	r.add(1, 200)
	scrub := func(calls int) (lost []checksum.Hash) {
		for range calls {
			r.scrubber.segment, r.scrubber.offset = 0, 0 // the sweep gets nowhere
			names, err := r.Scrub(256)
			r.must(err)
			lost = append(lost, names...)
		}
		return lost
	}
	scrub(200)
	s := r.segments[slices.IndexFunc(r.segments[1:], func(s *segment) bool { return len(s.entries) > 2 })+1]
	victim, data := *s.entries[1], slices.Clone(r.data.Bytes(segmentName(s.number)))
	data[victim.end()-1] ^= 1
	r.data.Overwrite(segmentName(s.number), data)
	if lost := scrub(patrolCalls + 2); !slices.Contains(lost, victim.name) {
		t.Fatalf("lost %v, want %v", lost, victim.name)
	}
}

func TestDiskStaysFlat(t *testing.T) {
	r := newRig(t)
	for p := uint64(1); p < 3000; p++ {
		r.add(p, p)
		r.Trim(p - min(p, 10))
		r.must(r.Maintain())
		if p%97 == 0 {
			r.holds(p-10, p)
		}
		if r.data.Used() > 12*int64(tiny.Segment) {
			t.Fatalf("%d bytes at %d", r.data.Used(), p)
		}
	}
	r.Trim(math.MaxUint64)
	for range 20 {
		r.must(r.Maintain())
	}
	if r.reopen(); !bytes.Equal(r.recovered.Copy, markAt(2999)) {
		t.Fatalf("%q", r.recovered)
	}
}

func TestDamagedMemoryWritesNothing(t *testing.T) {
	for name, damage := range map[string]func(*Log){
		"offset":   func(l *Log) { l.tail.offset = 0 },
		"sequence": func(l *Log) { l.marks.sequence-- },
		"image":    func(l *Log) { l.marks.image[60]++ },
		"key":      func(l *Log) { l.codec.key++ },
		"entries":  func(l *Log) { l.segments[0].entries = nil },
		"tail":     func(l *Log) { l.tail.segment = new(*l.tail.segment) },
		"copy":     func(l *Log) { l.copyAt.segment = new(*l.copyAt.segment) },
		"size":     func(l *Log) { l.index[record(2).Name].size = math.MaxInt },
		"position": func(l *Log) { l.index[record(9).Name].position = 0; l.Trim(1) },
	} {
		r := newRig(t)
		r.add(1, 10)
		damage(r.Log)
		if err := r.Append([]Record{record(2), record(11)}, markAt(11)); !errors.Is(err, ErrReopen) {
			t.Fatalf("%s: %v", name, err)
		}
		r.holds(1, 10)
	}
}

func openReal(t testing.TB, root string, dir func(string) disk.Dir) (*Log, Recovered) {
	l, recovered, err := Open(dir(filepath.Join(root, "data")), dir(root), "mark", [16]byte{}, Options{},
		func(checksum.Hash, []byte) (uint64, bool) { return 0, true })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l, recovered
}

func TestAppendOutlivesItsDirectory(t *testing.T) {
	root := t.TempDir()
	l, _ := openReal(t, root, disk.Direct)
	both := []Record{record(1), record(2)}
	if err := errors.Join(l.Append(both[:1], markAt(1)), l.Maintain(), os.RemoveAll(root), l.Append(both, markAt(2))); err != nil {
		t.Fatal(err)
	}
	l, recovered := openReal(t, root, disk.Direct)
	if !l.Has(both[0].Name) || !l.Has(both[1].Name) || !bytes.Equal(recovered.Mark, markAt(2)) {
		t.Fatalf("%q", recovered)
	}
}

func FuzzOpen(f *testing.F) {
	seed := newRig(f)
	seed.add(1, 3)
	f.Add(seed.data.Bytes("log-0001"), seed.marks.Bytes("mark"))
	f.Fuzz(func(t *testing.T, segment, mark []byte) {
		r := newRig(t)
		r.data.Replace("log-0001", segment)
		r.marks.Replace("mark", mark)
		r.reopen()
		r.add(4, 9)
		r.must(r.Maintain())
		r.scrubAwhile()
		r.holds(4, 9)
	})
}

// BenchmarkAppend times Append alone, with Maintain and Trim between calls.
func BenchmarkAppend(b *testing.B) {
	for _, variant := range []struct {
		name string
		dir  func(string) disk.Dir
	}{{"direct", disk.Direct}, {"buffered", disk.OS}} {
		b.Run(variant.name, func(b *testing.B) {
			l, _ := openReal(b, b.TempDir(), variant.dir)
			data, mark := make([]byte, 12<<10), make([]byte, 1<<10)
			for p := uint64(1); b.Loop(); p++ {
				err := l.Append([]Record{{Name: checksum.Of(markAt(p)), Position: p, Data: data}}, mark)
				if p%25 == 0 {
					b.StopTimer()
					l.Trim(p - min(p, 1000))
					err = errors.Join(err, l.Maintain())
					b.StartTimer()
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestFilesThatComeAfterOpenAreNotOverwritten(t *testing.T) {
	volume, r := newRig(t), newRig(t)
	volume.add(1, 20)
	r.data.Restore(volume.data)
	if err := r.Append([]Record{record(21)}, markAt(21)); !errors.Is(err, ErrReopen) {
		t.Errorf("the append gave %v", err)
	}
	if r.reopen(); len(r.missing(1, 20)) > 0 {
		t.Errorf("records %v are gone", r.missing(1, 20))
	}
}
