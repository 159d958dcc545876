package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Batch is the requests that one replica gathered.
type Batch struct {
	Seat int
	// Data is made by AppendRequest, Tick, Claim or Propose. The concatenation of two such values
	// is also valid, and so is what Pack makes of one.
	Data []byte
}

// Entry is a log entry that opens no epoch.
type Entry struct {
	Position uint64
	Rules    format.Rules
	Batches  []Batch
	// A Queued entry gets only what the entries before it have left: see ration.go.
	// Opens is set for a ballot's first entry, after which the members may change.
	Queued, Opens bool
	Sealed        protocol.SealedIndex
}

// apply executes an entry: its requests, and then the upkeep that they leave.
func (m *Machine) apply(e *Entry, keepSeat int, onlyLeasesEnd bool) (outcome Outcome) {
	tx := m.tx
	if m.begin(); tx.salvage != nil && !m.salvage.resume() {
		return Outcome{Epoch: uint64(tx.meta.epoch), Index: uint64(tx.meta.index), NeedsReset: true}
	}
	tx.store.StartMeter(m.Progress, tx.expectedWork())
	tx.rules, tx.rangeless = e.Rules, onlyLeasesEnd
	tx.joinRun(e.Queued)
	if m.history.isOverdue() {
		tx.share = expense{-1, -1}
	}
	m.budget.beginEntry()
	first := tx.meta.index + 1
	for _, batch := range e.Batches {
		if batch.Seat == keepSeat {
			outcome.Responses = append(outcome.Responses, m.applyBatch(batch, true))
		} else {
			m.applyBatch(batch, false)
		}
	}
	m.budget.saveDebts()
	m.sessions.save()
	m.history.savePage()
	m.keys.trimHistory()
	m.sessions.sweep()
	tx.chargeRun()
	switch {
	case tx.approximate():
		outcome.Responses = nil
	case tx.unlisted:
		tx.changes = tx.changes[:0]
		outcome.Changes = tx.finishChanges(tx.meta.index + 1)
	case len(tx.changes) > 0:
		outcome.Changes = tx.finishChanges(first)
	}
	outcome.BackupEpoch = m.restore.backupEpoch()
	outcome.NeedsReset = m.restore.ended()
	if tx.salvage != nil && m.salvage.save() {
		outcome.NeedsReset = true
	}
	return m.finish(outcome)
}

func (m *Machine) applyBatch(batch Batch, keep bool) (responses [][]byte) {
	var ends []int
	buffer := reuse(m.responseBuffer)
	batch.Data, m.unpacked = Unpack(m.unpacked, batch.Data)
	for author, wrapped := range Requests(batch.Data) {
		if keep && author == ByClock {
			m.claims = append(m.claims, slices.Clone(wrapped)) // they outlive m.unpacked
		}
		start := len(buffer)
		buffer = m.applyRequest(buffer, wrapped, author, batch.Seat)
		if m.OnWrite != nil {
			m.reportWrite(author, wrapped, buffer[start:])
		}
		m.tx.spentBytes += int64(len(buffer) - start)
		m.results = append(m.results, buffer[len(buffer)-pb.ChecksumSize:]...)
		if keep {
			ends = append(ends, len(buffer))
		} else {
			buffer = buffer[:0]
		}
	}
	m.responseBuffer = buffer
	buffer, responses = slices.Clone(buffer), make([][]byte, len(ends))
	start := 0
	for i, end := range ends {
		responses[i], start = buffer[start:end:end], end
	}
	return responses
}

func (m *Machine) reportWrite(by Author, request, answer []byte) {
	if r, wrapped := by.OpenWrite(request); r != nil {
		response, _ := pb.UnwrapResponse(answer, wrapped)
		idle := response.GetRelease().GetSpared() != nil || response.GetAcquire() != nil && !response.GetAcquire().IsNew
		m.OnWrite(idle || response.Err() != nil && response.Error != pb.Error_ERROR_LEASE_ENDING)
	}
}

// finish adds what a call has answered to the running hash, and saves the meta.
func (m *Machine) finish(outcome Outcome) Outcome {
	tx := m.tx
	if n := len(outcome.Changes); n > 0 {
		m.results = append(m.results, outcome.Changes[n-len(checksum.Hash{}):]...)
	}
	m.results = append(m.results, tx.meta.results[:]...)
	tx.meta.results = tx.store.Hash(m.results) // keyed, so that no client can foresee or steer a lease id
	tx.saveMeta()
	outcome.Epoch, outcome.Index = uint64(tx.meta.epoch), uint64(tx.meta.index)
	return outcome
}
