package torture

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// preload is the preloaded data. It follows from the seed, so that every byte
// can be audited without being remembered.
type preload struct {
	prefix string
	seed   uint64
	pages  int
	// loaded is set when an earlier run's audit found all of it.
	loaded bool
}

const (
	recordBytes = 256
	// A page is what one transaction may write.
	pageRecords = 128
)

func newPreload(prefix string, seed uint64, size int64) preload {
	return preload{prefix: prefix + "ballast/", seed: seed, pages: int(size / recordBytes / pageRecords)}
}

func (p preload) key(record int) string { return fmt.Sprintf("%s%08x", p.prefix, record) }

func (p preload) value(record int) []byte {
	random, size := rand.NewPCG(p.seed, uint64(record)), recordBytes-len(p.key(0))
	value := make([]byte, 0, recordBytes)
	for len(value) < size {
		value = binary.LittleEndian.AppendUint64(value, random.Uint64())
	}
	return value[:size]
}

// eachPage visits the pages in parallel, retries those that fail, and returns
// how many it gave up on. Once one page has failed for Patience, it gives up on all.
func (p preload) eachPage(ctx context.Context, visit func(ctx context.Context, first int) error) int {
	var next, done atomic.Int64
	var workers sync.WaitGroup
	ctx, giveUp := context.WithCancel(ctx)
	defer giveUp()
	for range 32 {
		workers.Go(func() {
			for page := int(next.Add(1) - 1); page < p.pages; page = int(next.Add(1) - 1) {
				if !await(ctx, Patience, func() bool {
					ctx, cancel := context.WithTimeout(ctx, 5*requestTimeout)
					defer cancel()
					return visit(ctx, page*pageRecords) == nil
				}) {
					giveUp()
					return
				}
				done.Add(1)
			}
		})
	}
	workers.Wait()
	return p.pages - int(done.Load())
}

func (p preload) load(ctx context.Context, client clientv3.KV) error {
	failed := p.eachPage(ctx, func(ctx context.Context, first int) error {
		puts := make([]clientv3.Op, pageRecords)
		for i := range puts {
			puts[i] = clientv3.OpPut(p.key(first+i), string(p.value(first+i)))
		}
		_, err := client.Txn(ctx).Then(puts...).Commit()
		return err
	})
	if failed > 0 {
		return fmt.Errorf("could not preload %d of %d records", failed*pageRecords, p.pages*pageRecords)
	}
	return nil
}

func (p preload) audit(ctx context.Context, client clientv3.KV) Audit {
	var missing, wrong atomic.Int64
	failed := p.eachPage(ctx, func(ctx context.Context, first int) error {
		reply, err := client.Get(ctx, p.key(first), clientv3.WithRange(p.key(first+pageRecords)))
		if err != nil {
			return err
		}
		got := map[string][]byte{}
		for _, record := range reply.Kvs {
			got[string(record.Key)] = record.Value
		}
		right := 0
		for record := first; record < first+pageRecords; record++ {
			if value, ok := got[p.key(record)]; !ok {
				missing.Add(1)
			} else if bytes.Equal(value, p.value(record)) {
				right++
			}
		}
		wrong.Add(int64(len(reply.Kvs) - right))
		return nil
	})
	return Audit{Records: p.pages * pageRecords, Missing: int(missing.Load()), Wrong: int(wrong.Load()), Unread: failed * pageRecords}
}
