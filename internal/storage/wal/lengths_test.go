package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// With bit 31 set, a length is negative as an int of 32 bits. `./check 32bit` runs these tests on such ints.

func TestAFirstFrameWithAHugeLengthIsOnlyDamage(t *testing.T) {
	r := newRig(t)
	r.add(1, 3)
	name := r.files()[0]
	content := r.data.Bytes(name)
	order.PutUint32(content[4:], order.Uint32(content[4:])|1<<31)
	r.data.Replace(name, content)
	if origin := Inspect(r.data, r.marks, "mark", tiny.Secret); !origin.Own {
		t.Errorf("the frames behind it were not found: %+v", origin)
	}
}

func TestAFileWithAHugeLengthLosesNoRecord(t *testing.T) {
	root, r := t.TempDir(), &rig{t: t}
	r.Log, _ = openReal(t, root, disk.Direct)
	r.add(1, 3)
	r.must(os.Truncate(filepath.Join(root, "data", segmentName(1)), 1<<31+int64(r.segments[0].size)))
	if lost, missing := r.scrubAwhile(), r.missing(1, 3); len(lost)+len(missing) > 0 {
		t.Errorf("%d records are reported lost, and %v are missing", len(lost), missing)
	}
}
