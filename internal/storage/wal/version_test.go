package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func TestOnlyALaterProgramCanRaiseTheVersion(t *testing.T) {
	const later = format.Disk + 1
	own, foreign := newCodec([16]byte{}, tiny), newCodec([16]byte{}, Options{Secret: []byte("another group's")})
	for name, c := range map[string]struct {
		sum  func(header []byte) uint64
		want int
	}{
		"a later program":        {func(h []byte) uint64 { return own.headerSum(h, 0, later) }, later},
		"rot":                    {func(h []byte) uint64 { return order.Uint64(h[48:]) }, format.Disk},
		"rot just before a sum":  {func(h []byte) uint64 { return own.headerSum(h, 0, format.Disk) }, format.Disk},
		"another group's writer": {func(h []byte) uint64 { return foreign.headerSum(h, 0, later) }, format.Disk},
	} {
		for _, inMark := range []bool{true, false} {
			r := newRig(t)
			r.add(1, 3)
			directory, file := disk.Dir(r.marks), "mark"
			if !inMark {
				directory, file = r.data, r.files()[0]
			}
			opened, err := directory.Open(file)
			r.must(err)
			header := make([]byte, headerSize)
			r.must(readFully(opened, header, 0))
			header[2] = later
			order.PutUint64(header[48:], c.sum(header))
			_, err = opened.WriteAt(header, 0)
			r.must(err)
			if got := Inspect(r.data, r.marks, "mark", tiny.Secret).Version; got != c.want {
				t.Errorf("%s in %s gives version %d", name, file, got)
			}
		}
	}
}

// rewriteAs turns the frames of the files with a prefix into those of another format.
func rewriteAs(version byte, directory *disk.Memory, prefix string) {
	c := newCodec([16]byte{}, tiny)
	names, _ := directory.List()
	for _, name := range names {
		if content := directory.Bytes(name); strings.HasPrefix(name, prefix) {
			for offset := range c.frames(content) {
				content[offset+2] = version
				order.PutUint64(content[offset+48:], c.headerSum(content[offset:], offset, version))
			}
			directory.Replace(name, content)
		}
	}
}

// newEarlierRig has the records from 1 to last, their tables and a mark, all in the oldest format that opens.
func newEarlierRig(t *testing.T, last uint64) *rig {
	r := newRig(t)
	r.add(1, last)
	r.maintainAwhile()
	rewriteAs(format.OldestDisk, r.data, "log-")
	r.must(r.openWithTables(r.data))
	r.maintainAwhile()
	rewriteAs(format.OldestDisk, r.data, "table-")
	rewriteAs(format.OldestDisk, r.marks, "")
	return r
}

func TestPowerCutsDuringAnUpgradeLoseNothing(t *testing.T) {
	const last = 20
	for seed := range uint64(2000) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newEarlierRig(t, last)
		[]*disk.Memory{r.data, r.marks}[seed%2].CutPowerAt(1 + int(seed/2%16))
		head, err := uint64(last), r.openWithTables(r.data)
		for err == nil {
			if err = r.Append([]Record{record(head + 1)}, markAt(head+1)); err == nil {
				head++
				_, err = r.Scrub(256)
				err = errors.Join(err, r.Maintain())
			}
		}
		r.data.Crash(random)
		r.marks.Crash(random)
		if r.must(r.openWithTables(r.data)); bytes.Equal(r.recovered.Mark, markAt(head+1)) {
			head++
		}
		if missing := r.missing(1, head); len(missing) > 0 || !bytes.Equal(r.recovered.Mark, markAt(head)) {
			t.Fatalf("seed %d: at %d missing %v, recovered %q", seed, head, missing, r.recovered)
		}
	}
}

// The earlier program looks only at the mark, which may be lost, and at the start of each file of the log.
func TestTheFirstWriteShowsAnEarlierProgramTheLaterFormat(t *testing.T) {
	for last := range uint64(20) {
		r := newEarlierRig(t, 1+last)
		r.reopen()
		if version := Inspect(disk.NewMemory(0), r.marks, "mark", tiny.Secret).Version; version != format.OldestDisk {
			t.Fatalf("opening the log has made the mark's format %d", version)
		}
		r.must(r.Append(nil, markAt(1+last)))
		begins := func(name string) bool { return bytes.HasPrefix(r.data.Bytes(name), append([]byte(magic), format.Disk)) }
		if !slices.ContainsFunc(r.files(), begins) || Inspect(disk.NewMemory(0), r.marks, "mark", tiny.Secret).Version != format.Disk {
			t.Errorf("after %d records, the log or the mark still passes for the earlier format", 1+last)
		}
	}
}
