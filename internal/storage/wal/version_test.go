package wal

import (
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
