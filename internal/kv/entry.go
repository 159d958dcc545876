package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// Batch is the requests that one replica gathered.
type Batch struct {
	Seat int
	// Data is made by AppendRequest, Tick, Claim or Propose. The concatenation of two such values
	// is also valid, and so is what Pack makes of one.
	Data []byte
	// Unsliced marks a batch of an earlier program's log, which must do again what it did: delete a range at once, and
	// as much of a lease as a request may, and refuse a write of an unswept key.
	Unsliced bool
}

// apply executes an entry: its requests, and then the upkeep that they leave.
func (m *Machine) apply(batches []Batch, keepSeat int, queued, onlyLeasesEnd bool) (outcome Outcome) {
	tx := m.tx
	if m.begin(); tx.salvage != nil && !m.salvage.resume() {
		return Outcome{Epoch: uint64(tx.meta.epoch), Index: uint64(tx.meta.index), NeedsReset: true}
	}
	tx.store.StartMeter(m.Progress, tx.expectedWork())
	tx.rangeless = onlyLeasesEnd
	tx.joinRun(queued)
	if m.history.isOverdue() {
		tx.share = expense{-1, -1}
	}
	m.budget.beginEntry()
	first := tx.meta.index + 1
	for _, batch := range batches {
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
	m.tx.slicing = !batch.Unsliced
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
		m.OnWrite(response.Err() != nil && response.Error != pb.Error_ERROR_LEASE_ENDING)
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
