package blobs

import (
	"bytes"
	"slices"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const testSlice = 4096

// versions is one chunk of 26 records, as a Set is told of it.
type versions struct {
	testing.TB
	*Set
	memory *disk.Memory
	all    [][]byte
}

func newVersions(t testing.TB) *versions {
	v := &versions{TB: t, memory: disk.NewMemory(0)}
	v.Set = v.open(v.memory)
	chunk := []byte{0, 0, 0}
	for record := range byte(26) {
		chunk = append(append(chunk, 1, 40, 'a'+record), make([]byte, 40)...)
	}
	v.all = append(v.all, chunk)
	v.Add(v.hash(0), 0, chunk)
	v.flush()
	return v
}

func (v *versions) open(dir disk.Dir) *Set {
	p, err := Open(dir, testKey, testSlice, 0)
	if err != nil {
		v.Fatal(err)
	}
	return p
}

func (v *versions) hash(i int) checksum.Hash { return testKey.Of(v.all[i]) }
func (v *versions) last() int                { return len(v.all) - 1 }

func (v *versions) flush() {
	for !v.Flushed() {
		v.Flush(Dry)
	}
}

// change stages a version in which one record is new.
func (v *versions) change(record int) {
	before := v.all[v.last()]
	chunk := slices.Clone(before)
	le.PutUint32(chunk[3+43*record+3:], uint32(len(v.all)))
	v.all = append(v.all, chunk)
	v.AddChange(testKey.Of(chunk), chunk, testKey.Of(before), before)
}

func (v *versions) write(records ...int) {
	for _, record := range records {
		v.change(record)
		v.flush()
	}
}

func (v *versions) depth(i int) int { return v.follow(v.hash(i)).length - 1 }

// reads reports whether a Set gives a version.
func (v *versions) reads(p *Set, i int) (right bool) {
	p.Read([]checksum.Hash{v.hash(i)}, func(_ int, blob []byte) { right = bytes.Equal(blob, v.all[i]) })
	return right
}

func (v *versions) durable() {
	v.Helper()
	reopened := v.open(v.memory.Clone())
	for i := range v.all {
		if !v.reads(reopened, i) {
			v.Fatalf("version %d is not on the disk", i)
		}
	}
}

func TestChainsStayShort(t *testing.T) {
	for name, c := range map[string]struct{ records, depths []int }{
		"a busy record overwrites its patch": {[]int{0, 1, 1, 1}, []int{1, 2, 2, 2}},
		"a full chain is merged":             {[]int{0, 1, 2, 3, 4, 5}, []int{1, 2, 3, 4, 1, 2}},
	} {
		v := newVersions(t)
		v.write(c.records...)
		for i, want := range c.depths {
			if got := v.depth(i + 1); got != want {
				t.Errorf("%s: version %d has %d patches, want %d", name, i+1, got, want)
			}
		}
		v.durable()
	}
}

func TestEveryVersionIsWrittenHoweverManyAreStagedAtOnce(t *testing.T) {
	v := newVersions(t)
	for i := range 200 {
		if v.change(i * i % 26); i%50 < 20 {
			v.flush()
		}
	}
	v.flush()
	if v.durable(); v.WrongPatches() > 0 {
		t.Errorf("%d patches were wrong", v.WrongPatches())
	}
}

func TestAChunkIsWrittenWholeIfItsPatchIsInDoubt(t *testing.T) {
	for name, spoil := range map[string]func(*versions){
		"the body is corrupted while it waits": func(v *versions) {
			v.change(4)
			body := v.staged[0].proposal.body
			body[len(body)-1] ^= 1
		},
		"the file below is lost meanwhile": func(v *versions) {
			v.change(4)
			v.memory.Delete(segmentName(1))
			v.rescan(1)
		},
		"the edit of a patch below is corrupt": func(v *versions) {
			v.lookUp(v.hash(4)).patch.edit = v.lookUp(v.hash(3)).patch.edit
			v.change(4)
		},
		"the earlier version is corrupt": func(v *versions) {
			chunk := slices.Clone(v.all[4])
			chunk[len(chunk)-1] ^= 1
			v.all = append(v.all, chunk)
			v.AddChange(v.hash(5), chunk, v.hash(4), chunk)
		},
		"the later version is corrupted once its hash is known": func(v *versions) {
			chunk := slices.Clone(v.all[4])
			chunk[len(chunk)-1] ^= 1
			v.all = append(v.all, slices.Clone(chunk))
			chunk[len(chunk)-2] ^= 1
			v.AddChange(v.hash(5), chunk, v.hash(4), v.all[4])
			v.flush()
			v.Add(v.hash(5), 0, v.all[5]) // as a Save does if it is not here
		},
	} {
		v := newVersions(t)
		v.write(0, 1, 2, 3)
		spoil(v)
		if v.flush(); v.depth(5) != 0 || !v.reads(v.open(v.memory), 5) {
			t.Errorf("%s: it has %d patches", name, v.depth(5))
		}
	}
}

// This is what a bug would leave: every frame is sound.
func TestTheScrubberFindsAPatchThatIsWrong(t *testing.T) {
	v := newVersions(t)
	v.change(0)
	s := &v.staged[0]
	s.proposal.body[len(s.proposal.body)-1] ^= 1
	s.proposal.checksum = s.proposal.sum(&s.entry)
	v.flush()
	v.write(1)
	v.Pin(v.hash(2), 0, 1)
	for range 100 {
		v.Tick(true, false)
		v.Scrub()
	}
	if loss := v.TakeLoss(); loss.Pins != 1 || v.Has(v.hash(2)) || v.WrongPatches() != 1 {
		t.Fatalf("the scrubber has not found the wrong patch: %+v", loss)
	}
	// The chunk that it should have made brings back those above it.
	v.Add(v.hash(1), 0, v.all[1])
	v.flush()
	v.durable()
}

func TestATableThatIsCutAnywhereHidesNothing(t *testing.T) {
	for _, thinned := range []bool{false, true} {
		v := newVersions(t)
		v.write(0, 1)
		v.Set = v.open(v.memory) // it writes the tables
		g := v.segment(2)
		start, _ := g.matchesTable(&testKey)
		if thinned {
			g.patches = nil
			g.replaceTable(&testKey, start)
		}
		whole := slices.Clone(v.memory.Bytes(segmentName(2)))
		for end := int(start); end < len(whole); end++ {
			v.memory.Overwrite(segmentName(2), whole[:end])
			v.durable()
		}
	}
}

func TestPatchesOfNoUseAreForgotten(t *testing.T) {
	v := newVersions(t)
	for v.write(0, 0); v.active[busy] != none; {
		v.write(1)
	}
	const pinned = 40 // or the file would be nearly empty, and keep its table
	for i := range pinned {
		v.Pin(v.hash(v.last()-i), 0, 1)
	}
	for v.Recount(); v.Clean(Needs{Whole: 1}); {
	}
	reopened := v.open(v.memory)
	if kept, listed := len(v.segment(3).patches), len(reopened.segment(3).patches); kept != pinned+1 || listed != kept || !v.reads(reopened, v.last()) {
		t.Errorf("of %d patches, memory has %d and the table %d, want the pinned ones and the one below", v.last(), kept, listed)
	}
}

func TestAPatchStaysListedUntilItsCopyIsDurable(t *testing.T) {
	v := newVersions(t)
	for v.write(0, 0); v.active[busy] != none; {
		v.write(0)
	}
	for i := range 40 { // or the file would be nearly empty, and keep its table
		v.Pin(v.hash(v.last()-i), 0, 1)
	}
	v.evacuate(v.segment(1), v.chores(v.segment(1))[:1], testSlice)
	v.segment(3).count()
	if v.thin(); v.Flushed() || !v.reads(v.open(v.memory), v.last()) {
		t.Error("a power cut would leave neither the patch nor its copy")
	}
}

// Each is a patch on the other, and only one has a way down to a base.
func TestOpenChoosesAPatchThatIsComplete(t *testing.T) {
	v := newVersions(t)
	v.write(0, 1)
	s := staged{entry: entry{hash: v.hash(1), shape: shapeOf(0, len(v.all[1]))}}
	s.proposal = v.propose(&s.entry, v.all[1], []piece{{entry: v.lookUp(v.hash(2)).entry}}, v.all[2])
	v.AddCopy(v.hash(2), 0, v.all[2])
	v.stage(s, v.all[1])
	if v.flush(); v.lookUp(v.hash(1)).patch.below != v.hash(2) {
		t.Fatal("there is no cycle")
	}
	v.durable()
	file, offset := v.Where(v.hash(2))
	v.memory.Overwrite(file, v.memory.Bytes(file)[:offset])
	v.durable()
}

func FuzzListing(f *testing.F) {
	v := newVersions(f)
	v.write(0, 1)
	f.Add(appendListing(nil, v.segment(2).patches))
	f.Fuzz(func(t *testing.T, data []byte) {
		if patches, ok := parseListing(data); ok {
			if again, _ := parseListing(appendListing(nil, patches)); !slices.Equal(again, patches) {
				t.Fatalf("%v became %v", patches, again)
			}
		}
	})
}

// The pack gets a sound frame, so that its patches are believed.
func FuzzPack(f *testing.F) {
	v := newVersions(f)
	v.write(0, 1)
	var pack []byte
	for _, q := range v.segment(2).patches {
		pack = append(pack, v.memory.Bytes(segmentName(2))[q.offset:][:q.header().span()]...)
	}
	f.Add(pack)
	f.Fuzz(func(t *testing.T, pack []byte) {
		dir := v.memory.Clone()
		dir.Replace(segmentName(2), appendFrame(&testKey, nil, entry{hash: testKey.Of(pack), shape: shapeOf(packHeight, len(pack))}, pack))
		p := v.open(dir)
		reader := OpenReader(dir, testKey, p.Extents())
		sweep := reader.Sweep(1)
		for _, q := range slices.Clone(p.segment(2).patches) {
			check := func(chunk []byte) {
				if chunk != nil && testKey.Of(chunk) != q.hash {
					t.Fatalf("%v was read as %q", q.hash, chunk)
				}
			}
			at := piece{&q.entry, &q, 2}.place()
			check(reader.Read(at, q.hash))
			sweep.Add(at, 0)
			p.Plan([]checksum.Hash{q.hash}).Read(func() {}, func(_, _ int, chunk []byte) { check(chunk) })
			p.Read([]checksum.Hash{q.hash}, func(_ int, chunk []byte) { check(chunk) })
		}
		for sweep.Step(testSlice, func(uint32, []byte) {}).Reads > 0 {
		}
		p.unpack(pack)
	})
}

// The search finds the patch that the cleaner has replaced, which has no pins.
func TestASearchOfAnOldFileLeavesThePinsWhereTheIndexLeads(t *testing.T) {
	v := newVersions(t)
	v.write(0, 1)
	v.Set = v.open(v.memory)
	v.Pin(v.hash(1), 0, 1)
	v.Pin(v.hash(2), 0, 1)
	v.evacuate(v.segment(1), v.chores(v.segment(1)), testSlice)
	v.flush()
	v.rescan(2)
	if c := v.follow(v.hash(1)); c.head().pins.get() != 1 || c.base().under.get() != 1 {
		t.Errorf("its first piece has the pins %b, and its base %b", c.head().pins, c.base().under)
	}
}
