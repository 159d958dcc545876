package replica

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A table leaves out a dropped record, as a stale table might leave out any record.
func TestLogWriterSearchesForRecordsThatTheTablesLack(t *testing.T) {
	config := founded(t)
	r, mark := New(config), protocol.FirstMark(config.Secret, 1, 0)
	const last = 30
	var hidden checksum.Hash
	for mark.Head.Position < last {
		batch := protocol.Batch{Data: make([]byte, 8<<10)}
		_, _ = rand.NewChaCha8([32]byte{}).Read(batch.Data)
		batch.SetHash()
		head := &mark.Head
		head.Position, head.Prev, head.Batches = head.Position+1, head.Hash, []protocol.BatchName{batch.BatchName}
		config.Signer().SignEntry(head)
		config.Signer().SignMark(&mark)
		posted[protocol.Written](r, protocol.Write{Records: []protocol.Record{{Entry: *head, Bodies: []protocol.Batch{batch}}}, Mark: mark})
		if head.Position == 3 {
			hidden = head.Hash
		}
	}
	tablesAfterRestart := func() (count int) {
		for range 20 {
			r.Handle(LogWriter, []any{Tick{}}, func(any) {})
		}
		r = New(config)
		if entries := posted[protocol.Recovered](r, protocol.Recover{})[0].Entries; len(entries) != last {
			t.Fatalf("found %d entries of %d", len(entries), last)
		}
		for _, name := range must(config.Log.List()) {
			if strings.HasPrefix(name, "table-") && config.Log.(*disk.Memory).Bytes(name)[0] != 0 {
				count++
			}
		}
		return count
	}
	if tablesAfterRestart() == 0 {
		t.Fatal("a whole log was searched")
	}
	r.logWriter.log.Drop(hidden)
	r = New(config)
	posted[protocol.Recovered](r, protocol.Recover{})
	r.logWriter.log.Drop(hidden)
	if tablesAfterRestart() > 0 {
		t.Fatal("the tables were trusted")
	}
}
