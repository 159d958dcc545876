package kv

import (
	"encoding/binary"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// meta is the one row of totals, read once and written once for each entry.
type meta struct {
	epoch, index int64
	// compacted is the oldest readable revision; as in etcd, -1 at first.
	compacted int64
	// serial is a counter that numbers renewals and sessions, and orders the uses of sessions.
	serial int64
	// chain is a hash of every change up to index.
	chain int64

	totals
	sessions, historyBytes, sessionBytes int64

	// hand is the position of the clock algorithm that evicts among all sessions.
	hand hand

	// longestTTL is the longest TTL of the leases started since the last cohort closed.
	longestTTL int64

	// clock counts nanoseconds, roughly, while there are leases or debts. No debt lasts beyond allRepaidAt.
	clock, allRepaidAt int64

	// runWork is what the current run of entries has cost: see ration.go.
	runWork int64

	settings Settings

	// restoring is the id of the restore that is under way, or 0, and staged is what it has so far.
	restoring int64
	staged    totals

	// results is a hash of every response and event.
	results checksum.Hash

	// rollCalls follows the rest in the row, and only if there are any.
	rollCalls rollCalls
	// members comes next, and only once they have changed.
	members protocol.Membership
	// producerBytes is the producers' part of dataBytes. It follows, and only if there are any.
	producerBytes int64
	// If any of the flags is set, they add a last byte, which makes the row's length odd.
	// audited says that there are audit trails, and sweeping that there are endings: see endings.go.
	audited, sweeping bool
	// format5 is set by a claim of that format, or by [Machine.TakeFormat7]. A log from before it must replay with no endings and no forgotten holders.
	format5 bool
	// format7 is likewise. Before it, an ending does not keep its cause.
	format7 bool
	// filled is set in a reserve that serves: see reserve.go.
	filled bool
}

func (t *meta) flags() [5]*bool {
	return [...]*bool{&t.audited, &t.sweeping, &t.format5, &t.format7, &t.filled}
}

// TakeFormat7 comes after a ballot's first entry that names that format. An upgrade, a repair and a new group each begin a ballot.
func (m *Machine) TakeFormat7() {
	if m.begin(); !m.tx.meta.format7 {
		m.tx.meta.format5, m.tx.meta.format7 = true, true
		m.tx.saveMeta()
	}
}

// totals count keys and leases, and what the quota charges for them.
type totals struct{ keys, leases, dataBytes int64 }

func (t *meta) numbers() [24]*int64 {
	return [...]*int64{
		&t.epoch, &t.index, &t.compacted, &t.serial, &t.chain,
		&t.keys, &t.leases, &t.sessions, &t.dataBytes, &t.historyBytes, &t.sessionBytes,
		&t.hand.owner, &t.hand.id, &t.hand.idle, &t.clock, &t.allRepaidAt,
		&t.settings.QuotaBytes, &t.settings.HistoryBytes, &t.longestTTL, &t.restoring,
		&t.staged.keys, &t.staged.leases, &t.staged.dataBytes, &t.runWork,
	}
}

func (t *meta) nextSerial() int64 {
	t.serial++
	return t.serial
}

// loadMeta reads the meta, or uses the initial values if the store has none.
func (tx *transaction) loadMeta() (found bool) {
	tx.meta = meta{epoch: 1, index: 1, compacted: -1}
	row, _ := tx.store.Get(tx.key(metadata, nil))
	numbers := tx.meta.numbers()
	size := 8*len(numbers) + len(checksum.Hash{})
	if len(row) > size && len(row)%2 == 1 {
		for bit, flag := range tx.meta.flags() {
			*flag = row[len(row)-1]>>bit&1 != 0
		}
		row = row[:len(row)-1]
	}
	if extra := len(row) - size; extra&^(16+4) == 8 {
		row, tx.meta.producerBytes = row[:len(row)-8], lastNumber(row)
	}
	if extra := len(row) - size; extra == 4 || extra == 16+4 {
		row, tx.meta.members = row[:len(row)-4], decodeMembers(row[len(row)-4:])
	}
	if len(row) == size+16 {
		tx.meta.rollCalls = rollCalls{int64(binary.BigEndian.Uint64(row[size:])), int64(binary.BigEndian.Uint64(row[size+8:]))}
	} else if len(row) != size {
		return false
	}
	for i, n := range numbers {
		*n = int64(binary.BigEndian.Uint64(row[8*i:]))
	}
	tx.meta.results = checksum.Hash(row[8*len(numbers):])
	return true
}

// HighestRevision is for a salvaged state. If that has lost its index, it returns the latest revision of any key, and else zero.
func (m *Machine) HighestRevision() (revision uint64) {
	if m.begin(); !m.tx.loadMeta() {
		m.tx.scan(records.all(), func(_, encoded []byte) bool {
			revision = max(revision, uint64(max(DecodeRecord(encoded).Written.Revision, 0)))
			return true
		})
	}
	return revision
}

// EpochKey returns the store's key of the row that [EpochIn] reads.
func EpochKey() []byte { return metadata.append(nil) }

// EpochIn returns the epoch that a row names. A store without the row is in the first.
func EpochIn(row []byte) uint64 {
	if len(row) < 8 {
		return 1
	}
	return binary.BigEndian.Uint64(row)
}

func (tx *transaction) saveMeta() {
	row := reuse(tx.rowBuffer)
	for _, n := range tx.meta.numbers() {
		row = binary.BigEndian.AppendUint64(row, uint64(*n))
	}
	tx.rowBuffer = append(row, tx.meta.results[:]...)
	if r := tx.meta.rollCalls; r != (rollCalls{}) {
		tx.rowBuffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(tx.rowBuffer, uint64(r.first)), uint64(r.end))
	}
	tx.rowBuffer = appendMembers(tx.rowBuffer, tx.meta.members)
	if tx.meta.producerBytes != 0 {
		tx.rowBuffer = binary.BigEndian.AppendUint64(tx.rowBuffer, uint64(tx.meta.producerBytes))
	}
	var flags byte
	for bit, flag := range tx.meta.flags() {
		if *flag {
			flags |= 1 << bit
		}
	}
	if flags != 0 {
		tx.rowBuffer = append(tx.rowBuffer, flags)
	}
	tx.store.Put(tx.key(metadata, nil), tx.rowBuffer)
}

// Figures are what the metrics show of a machine. Nothing else depends on them.
type Figures struct {
	// DataBytes is what counts against the quota.
	Keys, Leases, DataBytes int64
	// BackedUp says that a client has saved a backup since the last call of [Machine.Figures].
	BackedUp bool
	// LeasesStandStill says that this replica counts no time against leases, since many holders are missing.
	LeasesStandStill bool
	// Filled says that the group is a reserve that serves.
	Filled bool
	// Audited says that there is an audit trail.
	Audited bool
}

// Figures returns those of the last call.
func (m *Machine) Figures() Figures {
	return Figures{m.tx.meta.keys, m.tx.meta.leases, m.tx.meta.charged(), m.backup.takeSaved(), m.Timers.standstill.still, m.tx.meta.filled, m.tx.meta.audited}
}

func (t *meta) charged() int64 { return t.dataBytes + t.staged.dataBytes }

func (t *totals) count(key []byte, r *Record, sign int64) {
	if r.Live() {
		t.keys += sign
		t.dataBytes += sign * r.Size(key)
	}
}
