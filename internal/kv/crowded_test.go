package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestQuotaAndHistoryBeyondTheTreesSlotsOnlyRefuseWrites(t *testing.T) {
	const chunks, chunkSize = 200, 512
	r := rig{New(merkle.New(merkle.Options{Key: testKey, ChunkSize: chunkSize}), &Limits{chunks: chunks}), t}
	value := strings.Repeat("v", 100)
	for i := range 5000 {
		r.do(put(fmt.Sprint("k", i), value))
	}
	r.expect(put("more", value), "NO_SPACE")
	for range 5000 {
		r.must(put("k0", value))
	}
	if got := r.tx.store.Chunks(); got > chunks+10 {
		t.Errorf("the history has taken the store to %d chunks", got)
	}
	r.must(del("k1", "k5"), put("k0", value), put("more", value))
}
