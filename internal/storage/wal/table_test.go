package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// frozenDir hides every change from Version, as a power cut may on a real file system. It also
// counts the bytes that are read from each file.
type frozenDir struct {
	disk.Dir
	read map[string]int
}

type frozenFile struct {
	disk.File
	name string
	read map[string]int
}

func (d frozenDir) Open(name string) (disk.File, error) {
	file, err := d.Dir.Open(name)
	return frozenFile{file, name, d.read}, err
}

func (d frozenDir) Create(name string) (disk.File, error) {
	file, err := d.Dir.Create(name)
	return frozenFile{file, name, d.read}, err
}

func (frozenFile) Version() int64 { return 0 }

func (f frozenFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read[f.name] += len(p)
	return f.File.ReadAt(p, offset)
}

// openWithTables opens the log in dir, with a record's position as its summary.
func (r *rig) openWithTables(dir disk.Dir) (err error) {
	options := tiny
	options.Summary = func(data []byte) []byte { return data[:8] }
	r.Log, r.recovered, err = Open(dir, r.marks, "mark", r.binding, options, func(name checksum.Hash, data []byte) (uint64, bool) {
		if want := record(order.Uint64(data)); name != want.Name || len(data) != 8 && !bytes.Equal(data, want.Data) {
			r.t.Fatalf("was offered a wrong record %v", name)
		}
		return order.Uint64(data), true
	})
	return err
}

func (r *rig) maintainAwhile() {
	for range 200 {
		r.must(r.Maintain())
	}
}

// newRigWithTables has the records from 1 to 28, and every table that is due.
func newRigWithTables(t testing.TB) *rig {
	r := newRig(t)
	r.must(r.openWithTables(r.data))
	r.add(1, 28)
	r.maintainAwhile()
	return r
}

func TestOpenReadsOnlyTheLastSegment(t *testing.T) {
	r := newRig(t)
	dir := frozenDir{r.data, map[string]int{}}
	r.must(r.openWithTables(dir))
	r.add(1, 100)
	r.Trim(30)
	r.maintainAwhile()
	// The second round shows that the segments which an Open had to search get their tables again.
	for range 2 {
		last := segmentName(r.tail.segment.number)
		clear(dir.read)
		r.must(r.openWithTables(dir))
		for name, read := range dir.read {
			if strings.HasPrefix(name, "log-") && name != last && read > headerSize {
				t.Errorf("read %d bytes of %s", read, name)
			}
		}
		if missing := r.missing(30, 100); len(missing) > 0 || !bytes.Equal(r.recovered.Copy, markAt(100)) {
			t.Fatalf("missing %v, recovered %q", missing, r.recovered)
		}
		if !r.EraseTables() {
			t.Fatal("there were no tables")
		}
		r.must(r.openWithTables(dir))
		r.maintainAwhile()
	}
}

// Whatever a power cut interrupts, the tables list no record that is gone, and hide no frame from
// the choice of the next generation.
func TestPowerCutsLeaveNoStaleTable(t *testing.T) {
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 0))
		r := newRig(t)
		dir := frozenDir{r.data, map[string]int{}}
		r.must(r.openWithTables(dir))
		r.add(1, 1)
		floor, head := uint64(1), uint64(1)
		for range 200 {
			var err error
			switch random.IntN(10) {
			case 0:
				r.data.CutPowerAt(random.IntN(12))
			case 1:
				r.data.SetCapacity(int64(random.IntN(4)/3) * (r.data.Used() + random.Int64N(300)))
			case 2:
				floor = max(floor, head-min(head, 9))
				r.Trim(floor)
			case 3, 4, 5, 6, 7:
				err = r.Maintain()
			default:
				if err = r.Append([]Record{record(head + 1), record(head + 2)}, markAt(head+2)); err == nil {
					head += 2
				}
			}
			if !r.data.PowerIsOff() {
				if !errors.Is(err, disk.ErrFull) {
					r.must(err)
				}
				continue
			}
			r.data.Crash(random)
			r.must(r.openWithTables(dir))
			for p := uint64(1); p <= head+2; p++ {
				if _, err := r.Read(record(p).Name); errors.Is(err, ErrDamaged) || err != nil && p >= floor && p <= head {
					t.Fatalf("seed %d: record %d of %d: %v", seed, p, head, err)
				}
			}
			if c := r.recovered.Copy; !bytes.Equal(c, markAt(head)) && !bytes.Equal(c, markAt(head+2)) {
				t.Fatalf("seed %d: at %d the copy is %q", seed, head, c)
			}
			for _, s := range r.segments {
				for _, f := range r.codec.frames(r.data.Bytes(segmentName(s.number))) {
					if f.kind == kindCopy && !precedes(f.generation, r.tail.generation) {
						t.Fatalf("seed %d: generation %d would be used again", seed, f.generation)
					}
				}
			}
		}
	}
}

func TestFlippedBitInATableCostsNothing(t *testing.T) {
	r := newRigWithTables(t)
	for _, name := range slices.DeleteFunc(r.files(), func(name string) bool { return !strings.HasPrefix(name, "table-") }) {
		for i := range r.data.Bytes(name) {
			r.data.Bytes(name)[i] ^= 1 << (i % 8)
			r.must(r.openWithTables(r.data))
			if missing := r.missing(1, 28); len(missing) > 0 {
				t.Fatalf("%s byte %d cost %v", name, i, missing)
			}
			r.data.Bytes(name)[i] ^= 1 << (i % 8)
		}
	}
}

func TestOpenSearchesSegmentsThatAStrangerChanged(t *testing.T) {
	r := newRigWithTables(t)
	victim := r.index[record(3).Name]
	name := segmentName(victim.segment.number)
	data := slices.Clone(r.data.Bytes(name))
	data[victim.end()-1] ^= 1
	r.data.Overwrite(name, data)
	if r.must(r.openWithTables(r.data)); r.Has(victim.name) || len(r.missing(1, 28)) != 1 {
		t.Fatal("the damage was not found at the start")
	}
}

func TestSpareDoesNotHideASegmentThatTookItsPlace(t *testing.T) {
	r := newRig(t)
	dir := frozenDir{r.data, map[string]int{}}
	r.must(r.openWithTables(dir))
	r.maintainAwhile() // so that the two files have one size
	r.add(1, 28)
	r.maintainAwhile()
	live, spare := segmentName(r.index[record(3).Name].segment.number), segmentName(r.largestSpare().number)
	records, zeros := slices.Clone(r.data.Bytes(live)), slices.Clone(r.data.Bytes(spare))
	r.data.Overwrite(live, zeros)
	r.data.Overwrite(spare, records)
	if r.must(r.openWithTables(dir)); len(r.missing(1, 28)) > 0 {
		t.Fatal("records are hidden")
	}
}

func TestTablesKeepTheGenerationWhenTheLastSegmentIsLost(t *testing.T) {
	r := newRigWithTables(t)
	used := r.tail.generation
	r.data.Delete(segmentName(r.tail.segment.number))
	if r.must(r.openWithTables(r.data)); !precedes(used, r.tail.generation) {
		t.Fatalf("generation %d follows %d", r.tail.generation, used)
	}
}

func TestDamageBehindATableIsFoundOnce(t *testing.T) {
	r := newRigWithTables(t)
	victim := r.index[record(3).Name]
	r.data.Bytes(segmentName(victim.segment.number))[victim.end()-1] ^= 1
	r.must(r.openWithTables(r.data))
	if lost := r.scrubAwhile(); !slices.Equal(lost, []checksum.Hash{victim.name}) {
		t.Fatalf("lost %v", lost)
	}
	r.must(r.Append([]Record{record(3)}, nil))
	if r.must(r.openWithTables(r.data)); len(r.missing(1, 28)) > 0 {
		t.Fatal("the damaged copy displaced the good copy")
	}
}

func TestCorruptSummaryIsNotWritten(t *testing.T) {
	r := newRig(t)
	r.must(r.openWithTables(r.data))
	r.add(1, 28)
	r.index[record(1).Name].summary[0]++
	if err := r.Maintain(); !errors.Is(err, ErrReopen) {
		t.Fatal(err)
	}
}

func TestRecordsAreCompressedIfThatHelps(t *testing.T) {
	noise := make([]byte, 20<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	for _, c := range []struct {
		data []byte
		max  int64
	}{{bytes.Repeat(noise[:100], 200), 2000}, {noise, int64(len(noise) + headerSize + tiny.Block)}} {
		r, name := newRig(t), checksum.Of(c.data)
		r.must(r.Append([]Record{{Name: name, Data: c.data}}, nil))
		r.reopen()
		if data, err := r.Read(name); !bytes.Equal(data, c.data) || r.data.Used() > c.max {
			t.Fatalf("%d bytes on disk: %v", r.data.Used(), err)
		}
	}
}

// FuzzFrameBody gives any body a valid checksum, as a table and as a record.
func FuzzFrameBody(f *testing.F) {
	seed := newRigWithTables(f)
	table, _ := seed.readTable(seed.segments[0])
	f.Add(table.body, false)
	f.Add(frame{body: make([]byte, minCompressed)}.compress(new([]byte)).body, true)
	f.Fuzz(func(t *testing.T, body []byte, compressed bool) {
		r := newRigWithTables(t)
		name, err := r.segments[0].fingerprint()
		r.must(err)
		for file, k := range map[string]kind{tableName(r.segments[0].number): kindTable, segmentName(99): kindRecord} {
			raw := make([]byte, headerSize+len(body))
			r.codec.encode(raw, 0, frame{kind: k, compressed: compressed, name: name, body: body})
			r.data.Replace(file, raw)
		}
		options := tiny
		options.Summary = func([]byte) []byte { return nil }
		r.Log, _, err = Open(r.data, r.marks, "mark", r.binding, options, func(checksum.Hash, []byte) (uint64, bool) { return 0, true })
		r.must(err)
		r.scrubAwhile()
		r.maintainAwhile()
	})
}
