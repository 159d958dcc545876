package kv

import (
	"fmt"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// overtakenBackup returns the request for a backup's second page, after a compaction has dropped a change to the first.
func overtakenBackup(t *testing.T) (rig, *pb.BackupRequest) {
	r, large := newRig(t, Limits{ResponseBytes: 64 << 10}), strings.Repeat("v", pageSize)
	for i := range 3 {
		r.must(put(fmt.Sprint("key", i), large))
	}
	next := r.must(backupOf(new(pb.BackupRequest))).GetBackup().Next
	r.must(put("key0", large+"2"))
	r.must(put("other", ""))
	r.must(&pb.CompactRequest{Revision: int64(r.Index())})
	return r, next
}

// An entry that is undone and applied again drops the same changes twice.
func TestABackupGetsPastAChangeThatWasDroppedTwice(t *testing.T) {
	r, next := overtakenBackup(t)
	r.history.overtaken.add(historyItem{at: r.history.overtaken.changes[0].at, key: text("key0")})
	page := r.must(backupOf(next)).GetBackup()
	if len(page.Page.Kvs) != 1 || string(page.Page.Kvs[0].Key) != "key0" || page.Next.Revision <= next.Revision {
		t.Errorf("after %v come %d keys, and %v", next, len(page.Page.Kvs), page.Next)
	}
}

func TestABackupTrustsNoDroppedChangesThatAreDamagedOrIncomplete(t *testing.T) {
	for name, harm := range map[string]func(*overtaken){
		"a key":        func(o *overtaken) { o.changes[0].key[0] ^= 1 },
		"a revision":   func(o *overtaken) { o.changes[0].at.Revision-- },
		"their number": func(o *overtaken) { o.changes = nil },
		"their start":  func(o *overtaken) { o.from-- },
		"too many": func(o *overtaken) {
			o.add(historyItem{at: Moment{Revision: o.from + 1}, key: make([]byte, maxOvertakenBytes-KeyOverhead)})
		},
		"a reader that is gone": func(o *overtaken) {
			for range overtakenEntries {
				o.onEntry()
			}
		},
	} {
		r, next := overtakenBackup(t)
		if harm(&r.history.overtaken); r.do(backupOf(next)).Error != pb.Error_ERROR_COMPACTED {
			t.Errorf("%s: the backup goes on", name)
		}
	}
}
