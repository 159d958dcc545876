package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// Producers count against the quota, and have a pool of their own, which is shared by the rule of accounts.go.
// The pool is half of the largest response, so that a backup's last page holds them all, as they are at its index.
//
// Invariant: meta.producerBytes and the rows of producerShares are sums of ProducerBytes.
// Restored: as the accounts are. A sum that comes out differently then is how a reset knows that it has lost some.

// MaxProducerBytes is the size of that pool, under the default limits.
const MaxProducerBytes = defaultResponseBytes / 2

// ProducerBytes returns what a producer is charged. It counts whole blocks, so that most writes leave the sums alone.
func ProducerBytes(p *pb.SavedProducer) int64 {
	const block = 64
	if p == nil {
		return 0
	}
	return int64(keyOverhead+len(p.Name)+len(p.RequestChecksum)+len(p.Response)+block-1) / block * block
}

func isSoundProducer(p *pb.SavedProducer) bool {
	return isProducerName(p.GetName()) && p.Sequence > 0 && len(p.RequestChecksum) == pb.ChecksumSize && len(p.Response) <= maxProducerResponse
}

// decodeProducer returns nil for a row that is missing or malformed. The result shares the row's bytes.
func decodeProducer(name, row []byte) *pb.SavedProducer {
	in := reader{rest: row}
	p := &pb.SavedProducer{Name: name, Sequence: uint64(in.number()), Owner: uint64(in.number()), RequestChecksum: in.bytes(), Response: in.bytes()}
	if in.broken || !isSoundProducer(p) {
		return nil
	}
	return p
}

func (m *Machine) producer(name []byte) *pb.SavedProducer {
	row, _ := m.store.Get(m.key(producers, name))
	return decodeProducer(name, row)
}

func (m *Machine) eachProducer(rows span, visit func(*pb.SavedProducer) bool) {
	m.scan(rows, func(key, row []byte) bool {
		p := decodeProducer(key[1:], row)
		return p == nil || visit(p)
	})
}

func (m *Machine) saveProducer(t table, p *pb.SavedProducer) {
	row := appendNumbers(reuse(m.rowBuffer), int64(p.Sequence), int64(p.Owner))
	m.rowBuffer = appendBytes(appendBytes(row, p.RequestChecksum), p.Response)
	m.store.Put(m.key(t, p.Name), m.rowBuffer)
}

// producerShare returns what a client with limited rights holds of the pool.
func (m *Machine) producerShare(owner Owner) int64 {
	row, _ := m.store.Get(m.key(producerShares, nil, int64(owner)))
	in := reader{rest: row}
	return in.number()
}

// countProducer updates the sums for a producer's row that comes (+1) or goes (-1).
func (m *Machine) countProducer(p *pb.SavedProducer, sign int64) {
	size, owner := sign*ProducerBytes(p), Owner(p.GetOwner()).limited()
	m.meta.producerBytes += size
	m.meta.dataBytes += size
	if owner == 0 {
		return
	}
	m.addToAccount(owner, account{dataBytes: size})
	if held := m.producerShare(owner) + size; held > 0 {
		m.store.Put(m.key(producerShares, nil, int64(owner)), appendNumbers(nil, held))
	} else {
		m.store.Delete(m.key(producerShares, nil, int64(owner)))
	}
}

// requireProducerRoom fails the request unless the client may take so much more of the pool.
func (m *Machine) requireProducerRoom(growth int64) {
	var held int64
	if m.client != 0 {
		held = m.producerShare(m.client) + growth
	}
	if held > m.limits.ResponseBytes/2-m.meta.producerBytes-growth {
		m.fail(pb.Error_ERROR_NO_SPACE)
	}
}

// backUpProducers returns them all.
func (m *Machine) backUpProducers() (all []*pb.SavedProducer) {
	m.eachProducer(producers.all(), func(p *pb.SavedProducer) bool {
		p.Name, p.RequestChecksum, p.Response = m.keep(p.Name), m.keep(p.RequestChecksum), m.keep(p.Response)
		all = append(all, p)
		return m.reserve(int(ProducerBytes(p)) - keyOverhead)
	})
	return all
}

// stageProducers is a restore's step. The restore's record counts them.
func (m *Machine) stageProducers(restore *pb.Restore, list []*pb.SavedProducer) {
	for _, p := range list {
		if _, found := m.store.Get(m.key(stagedProducers, p.Name)); !found {
			restore.Producers++
			m.meta.staged.dataBytes += ProducerBytes(p)
			m.saveProducer(stagedProducers, p)
		}
	}
	if len(list) > 0 {
		m.saveRestore(restore)
	}
}

// installProducers puts the staged producers in place of the old.
func (m *Machine) installProducers() {
	m.drop(producers.all())
	m.drain(stagedProducers, func(name, row []byte) { m.store.Put(m.key(producers, name), row) })
	m.recountProducers()
}

// recountProducers adds the producers to totals and accounts that have been cleared, and drops malformed rows.
func (m *Machine) recountProducers() {
	m.drop(producerShares.all())
	m.meta.producerBytes = 0
	for key := range m.keysOf(producers.all(), nil) {
		if p := m.producer(key[1:]); p != nil {
			m.countProducer(p, +1)
		} else {
			m.store.Delete(key)
		}
	}
}
