package kv

import (
	"iter"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Producers count against the quota, and have a pool of their own, which is shared by the rule of accounts.go.
// The pool is half of the largest response, so that a backup's last page holds them all, as they are at its index.
//
// Invariant: meta.producerBytes and the rows of producerShares are sums of ProducerBytes.
// Restored: as the accounts are. A sum that comes out differently then is how a reset knows that it has lost some.

func appendProducer(row []byte, p *pb.SavedProducer) []byte {
	return AppendBytes(AppendBytes(AppendNumbers(row, int64(p.Sequence), int64(p.Owner)), p.RequestChecksum), p.Response)
}

// decodeProducer returns nil for a row that is missing or malformed. The result shares the row's bytes.
func decodeProducer(name, row []byte) *pb.SavedProducer {
	in := Reader{Rest: row}
	p := &pb.SavedProducer{Name: name, Sequence: uint64(in.Number()), Owner: uint64(in.Number()), RequestChecksum: in.Bytes(), Response: in.Bytes()}
	if in.Broken || !IsSoundProducer(p) {
		return nil
	}
	return p
}

func (k *producerKeeper) find(name []byte) *pb.SavedProducer {
	row, _ := k.store.Get(k.key(producers, name))
	return decodeProducer(name, row)
}

func (k *producerKeeper) each(rows span, visit func(*pb.SavedProducer) bool) {
	k.scan(rows, func(key, row []byte) bool {
		p := decodeProducer(key[1:], row)
		return p == nil || visit(p)
	})
}

// shareOf returns what a client with limited rights holds of the pool.
func (k *producerKeeper) shareOf(owner Owner) int64 {
	row, _ := k.store.Get(k.key(producerShares, nil, int64(owner)))
	in := Reader{Rest: row}
	return in.Number()
}

// count updates the sums for a producer's row that comes (+1) or goes (-1).
func (k *producerKeeper) count(p *pb.SavedProducer, sign int64) {
	size, owner := sign*ProducerBytes(p), Owner(p.GetOwner()).Limited()
	k.meta.producerBytes += size
	k.meta.dataBytes += size
	if owner == 0 {
		return
	}
	k.accounts.add(owner, account{dataBytes: size})
	if held := k.shareOf(owner) + size; held > 0 {
		k.store.Put(k.key(producerShares, nil, int64(owner)), AppendNumbers(nil, held))
	} else {
		k.store.Delete(k.key(producerShares, nil, int64(owner)))
	}
}

// requireRoom fails the request unless the client may take so much more of the pool.
func (k *producerKeeper) requireRoom(growth int64) {
	var held int64
	if k.client != 0 {
		held = k.shareOf(k.client) + growth
	}
	if held > k.limits.ResponseBytes/2-k.meta.producerBytes-growth {
		k.fail(pb.Error_ERROR_NO_SPACE)
	}
}

// install puts a restore's rows in place of the old.
func (k *producerKeeper) install(rows iter.Seq2[[]byte, []byte]) {
	k.drop(producers.all())
	for name, row := range rows {
		k.store.Put(k.key(producers, name), row)
	}
	k.recount()
}

// recount adds the producers to totals and accounts that have been cleared, and drops malformed rows.
func (k *producerKeeper) recount() {
	k.drop(producerShares.all())
	k.meta.producerBytes = 0
	for key := range k.keysOf(producers.all(), nil) {
		if p := k.find(key[1:]); p != nil {
			k.count(p, +1)
		} else {
			k.store.Delete(key)
		}
	}
}
