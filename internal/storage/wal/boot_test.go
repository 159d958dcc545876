package wal

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// machine is a data directory, a mark's directory and a run directory.
type machine struct {
	*testing.T
	data, marks, run *disk.Memory
	seat             byte
	boot             uint64
	log              *Log
}

func newMachine(t *testing.T, marks ...string) *machine {
	m := &machine{T: t, data: disk.NewMemory(0), marks: disk.NewMemory(0), run: disk.NewMemory(0)}
	m.restart()
	m.write(marks...)
	return m
}

func (m *machine) restart() Recovered {
	m.Helper()
	options := Options{Block: 64, Segment: 4 << 10, LargestMark: 64, Run: m.run, Boot: m.boot}
	log, found, err := Open(m.data, m.marks, "mark", [16]byte{m.seat}, options, nil)
	if err != nil {
		m.Fatal(err)
	}
	m.log = log
	return found
}

func (m *machine) write(marks ...string) {
	m.Helper()
	for _, mark := range marks {
		if err := m.log.Append(nil, []byte(mark)); err != nil {
			m.Fatal(err)
		}
	}
}

// goBack makes some writes, and then takes a directory back to before them.
func (m *machine) goBack(d *disk.Memory, marks ...string) {
	old := d.Clone()
	m.write(marks...)
	d.Restore(old)
}

func (m *machine) scrub() (err error) {
	for range patrolCalls {
		if _, failed := m.log.Scrub(1 << 10); failed != nil {
			err = failed
		}
	}
	return err
}

func TestWhichCopyInMemoryCounts(t *testing.T) {
	for name, c := range map[string]struct {
		mishap func(*machine)
		want   string
	}{
		"a kill":                          {func(*machine) {}, "b"},
		"a boot":                          {func(m *machine) { m.run.Restore(disk.NewMemory(0)) }, ""},
		"a boot that the file outlives":   {func(m *machine) { m.boot++ }, ""},
		"an old disk":                     {func(m *machine) { m.goBack(m.marks, "c", "d") }, "d"},
		"a kill between mark and copy":    {func(m *machine) { m.goBack(m.run, "c") }, "b"},
		"a copy that was not kept up":     {func(m *machine) { m.goBack(m.run, "c", "d") }, ""},
		"a lost mark":                     {func(m *machine) { m.marks.Delete("mark") }, ""},
		"a flipped bit":                   {func(m *machine) { m.run.Bytes(m.log.codec.bootCopyName())[headerSize] ^= 1 }, ""},
		"a flipped bit, and then a scrub": {func(m *machine) { m.run.Bytes(m.log.codec.bootCopyName())[headerSize] ^= 1; m.scrub() }, "b"},
		"a deletion, and then a scrub":    {func(m *machine) { m.run.Delete(m.log.codec.bootCopyName()); m.scrub() }, "b"},
		"another seat's copy": {func(m *machine) {
			other := &machine{T: m.T, data: disk.NewMemory(0), marks: disk.NewMemory(0), run: m.run, seat: 1}
			other.restart()
			other.write("x", "y")
			m.run.Overwrite(m.log.codec.bootCopyName(), m.run.Bytes(other.log.codec.bootCopyName()))
		}, ""},
		"kill after kill between mark and copy": {func(m *machine) {
			for range 3 {
				m.goBack(m.run, "c")
				m.restart()
			}
		}, "b"},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, "a", "b")
			c.mishap(m)
			for range 2 { // reading it changes nothing
				if got := string(m.restart().InMemory); got != c.want {
					t.Fatalf("the copy is %q, not %q", got, c.want)
				}
			}
		})
	}
}

func TestFullRunDirectoryCostsTheCopyButNoWrite(t *testing.T) {
	m := newMachine(t, "a")
	m.run.SetCapacity(1)
	m.write("a longer mark, for which there is no room")
	if m.scrub() == nil {
		t.Error("the scrub does not tell of it")
	}
	if found := m.restart(); found.InMemory != nil || found.Mark == nil {
		t.Errorf("the mark is %q, and its copy %q", found.Mark, found.InMemory)
	}
}
