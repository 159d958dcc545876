package replica

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestOnlyOneCheckpointsChunksQueueBehindASavepoint(t *testing.T) {
	config := newAlone(t).config
	config.Savepoints = Savepoints{From: 1, Chunks: 16}
	k, store := &checkpointer{config: config}, merkle.New(merkle.Options{Key: config.HashKey})
	config.Store.ChunkSize = merkle.DefaultChunkSize
	store.Cut(true, 1<<20)
	k.cuts.busy = true
	for i := range 3 {
		store.Put([]byte("key"), fmt.Append(nil, i))
		k.cut(store, 1, protocol.AppliedState{Root: store.Root()}, atCheckpoint)
		if chunks := k.cuts.waiting.Chunks; len(chunks) != 1 || chunks[0].Before == nil {
			t.Fatalf("after %d checkpoints, these wait: %v", i+1, chunks)
		}
	}
}
