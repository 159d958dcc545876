// Package kv is the replicated state machine: etcd's keys, revisions and
// leases, with counters, sessions and epochs added.
//
// It is deterministic and total: the same entries give the same responses and
// the same store everywhere, and neither a request nor the content of the store
// can make it panic. All replicated state is in the store, because the store is
// what is checked, checkpointed and repaired. Only the lease timers outlive a
// call, and they decide nothing but when this replica votes.
//
//	machine.go, batch.go            an entry's batches in, and wrapped responses out
//	execute.go                      one request, and its roll-back; validate.go comes before it
//	tables.go, meta.go, record.go   what is in the store
//	write.go, range.go, txn.go      keys
//	history.go, past.go, events.go  past revisions: keeping them, reading at one, and reading on from one
//	changes.go                      what an entry did, for watchers
//	lease.go, timers.go, cohorts.go leases, and how a majority times them out
//	session.go, evict.go            applying a retried write once
//	reset.go, mend.go               opening an epoch, on a state that may have gaps; salvage.go comes before it
//	backup.go, restore.go           the whole state, a page at a time
//	limits.go, settings.go          bounds; ration.go shares them among the requests of an entry
package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/store"
	"github.com/keelhaul/keelhaul/internal/sum"
)

// Machine executes requests on a store, and has the same single owner. Whatever
// it returns is worthless if the store's Err is set afterwards.
type Machine struct {
	// Timers may be handed on to the machine that replaces this one. Otherwise
	// each lease goes on from its cohort's age, which is a little late but safe.
	Timers *Timers

	store *store.Store
	given *Limits
	// spentReading is since the last tick.
	spentReading expense

	// Of the call in hand; see begin.
	limits  Limits // as given, with the defaults
	guesses uint64 // see salvage.go
	meta    meta
	changes []byte  // what it has changed, see changes.go
	results []byte  // the checksums of its responses
	page    page    // history on its way to the store
	session session // the one last used, on its way to the store

	spent, share expense // see ration.go

	// Of the request in hand.
	opener   opener
	client   Owner
	request  request
	response pb.Response
	header   pb.Header

	keyBuffer, rowBuffer, responseBuffer []byte
	cohortBuffer                         []cohort
}

// New returns a machine over a store. An empty store is at epoch 1, index 1.
//
// The limits are read afresh in each call, since a copy that had rotted might
// ration reads for ever, and no root would show it.
func New(s *store.Store, limits *Limits) *Machine {
	return &Machine{Timers: new(Timers), store: s, given: limits}
}

// Outcome is what came of one entry. Its bytes are the caller's to keep.
type Outcome struct {
	// Responses has, for each batch of the kept seat in order, the wrapped
	// response to each of its requests in order.
	Responses [][][]byte
	// Changes is for DecodeChanges. It is nil unless the index rose.
	Changes      []byte
	Epoch, Index uint64
	// NeedsReset means that the state is of no use until then: a restore has ended,
	// or a replay has met what a salvage lost.
	NeedsReset bool
}

// Epoch returns the epoch of the last reset.
func (m *Machine) Epoch() uint64 {
	m.begin()
	return uint64(m.meta.epoch)
}

// Index returns the latest revision.
func (m *Machine) Index() uint64 {
	m.begin()
	return uint64(m.meta.index)
}

// Apply executes one entry of the log, and returns the responses to the batches
// that keepSeat made. All responses and events go into a running hash in the
// store, so two replicas with one root gave the same answers.
func (m *Machine) Apply(batches []Batch, keepSeat int) (outcome Outcome) {
	m.store.Run(func() { outcome = m.apply(batches, keepSeat) })
	return outcome
}

func (m *Machine) apply(batches []Batch, keepSeat int) (outcome Outcome) {
	m.begin()
	if m.stopped() {
		return Outcome{Epoch: uint64(m.meta.epoch), Index: uint64(m.meta.index), NeedsReset: true}
	}
	first := m.meta.index + 1
	for _, batch := range batches {
		if batch.Seat == keepSeat {
			outcome.Responses = append(outcome.Responses, m.applyBatch(batch, true))
		} else {
			m.applyBatch(batch, false)
		}
	}
	m.saveSession()
	m.savePage()
	m.trimHistory()
	m.sweepSessions()
	if len(m.changes) > 0 {
		outcome.Changes = m.finishChanges(first)
	}
	outcome.NeedsReset = m.restoreEnded() || m.guessed()
	if m.guessed() {
		m.stop()
	}
	return m.finish(outcome)
}

func (m *Machine) applyBatch(batch Batch, keep bool) (responses [][]byte) {
	var ends []int
	buffer := reuse(m.responseBuffer)
	for author, wrapped := range requests(batch.Data) {
		start := len(buffer)
		buffer = m.applyRequest(buffer, wrapped, author, batch.Seat)
		m.spent.bytes += int64(len(buffer) - start)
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

// applyRequest appends the wrapped response to a buffer.
func (m *Machine) applyRequest(buffer, wrapped []byte, author author, seat int) []byte {
	if m.guessed() {
		return m.appendError(buffer, pb.Error_ERROR_BUSY, wrapped)
	}
	switch author {
	case byOperator:
		m.countProposal(wrapped, seat)
		return m.appendResponse(buffer, new(pb.Response), wrapped)
	case byClock:
		m.countClaims(wrapped, seat)
		return m.appendResponse(buffer, new(pb.Response), wrapped)
	}
	r, err := m.opener.open(wrapped)
	if err == nil && author == byTimers && r.GetExpiryVotes() != nil {
		m.client = 0
		m.countVotes(r.GetExpiryVotes(), seat)
		return m.appendResponse(buffer, new(pb.Response), wrapped)
	}
	if err == nil {
		err = m.admit(r, wrapped, author)
	}
	switch {
	case err != nil:
		return m.appendError(buffer, err, wrapped)
	case needsSession(r):
		return m.applyOnce(buffer, r, wrapped)
	}
	return m.appendResponse(buffer, m.execute(r), wrapped)
}

// admit makes a request's author the client in hand, and checks both.
func (m *Machine) admit(r *pb.Request, wrapped []byte, author author) error {
	if m.client = Owner(author); !m.client.sane() {
		return pb.Error_ERROR_CHECKSUM
	}
	return validate(r, len(wrapped)-pb.ChecksumSize)
}

// ReadBatch answers a batch's data, in which each request is ReadOnly.
func (m *Machine) ReadBatch(data []byte) (responses [][]byte) {
	for author, wrapped := range requests(data) {
		responses = append(responses, m.read(wrapped, author))
	}
	return responses
}

func (m *Machine) read(wrapped []byte, author author) []byte {
	m.begin()
	r, err := pb.UnwrapRequest(wrapped)
	if err == nil {
		err = m.admit(r, wrapped, author)
	}
	if err == nil && !ReadOnly(r) {
		err = pb.Error_ERROR_CHECKSUM // it was sorted by what it is, so that has rotted since
	}
	if err != nil {
		return m.appendError(nil, err, wrapped)
	}
	m.spent, m.share.bytes = m.spentReading, m.limits.readBytes
	response := m.execute(r)
	// Timers differ between replicas, so only a read may show them.
	if lease := response.GetLeaseTimeToLive(); lease != nil {
		lease.Ttl = m.timeLeft(lease.Id)
	}
	reply := m.appendResponse(nil, response, wrapped)
	m.spentReading = expense{m.spent.work, m.spent.bytes + int64(len(reply))}
	return reply
}

// appendResponse uses the response up.
func (m *Machine) appendResponse(buffer []byte, response *pb.Response, wrappedRequest []byte) []byte {
	m.header.Epoch, m.header.Index = uint64(m.meta.epoch), uint64(m.meta.index)
	response.Header = &m.header
	buffer = pb.AppendWrappedResponse(buffer, response, wrappedRequest)
	*response = pb.Response{}
	return buffer
}

func (m *Machine) appendError(buffer []byte, err error, wrappedRequest []byte) []byte {
	code, ok := err.(pb.Error)
	if !ok {
		code = pb.Error_ERROR_MALFORMED
	}
	return m.appendResponse(buffer, &pb.Response{Error: code}, wrappedRequest)
}

// begin forgets everything that the last call left outside the store.
func (m *Machine) begin() {
	m.limits, m.guesses = m.given.orDefaults(), m.store.Guesses()
	m.loadMeta()
	m.changes, m.results = reuse(m.changes), reuse(m.results)
	m.page = page{notes: reuse(m.page.notes)}
	m.spent, m.share = expense{}, expense{m.limits.ShareWork, m.limits.ShareBytes}
	m.session.loaded, m.client = false, 0
}

func (m *Machine) finish(outcome Outcome) Outcome {
	if n := len(outcome.Changes); n > 0 {
		m.results = append(m.results, outcome.Changes[n-len(sum.Hash{}):]...)
	}
	m.results = append(m.results, m.meta.results[:]...)
	m.meta.results = sum.Of(m.results)
	m.saveMeta()
	outcome.Epoch, outcome.Index = uint64(m.meta.epoch), uint64(m.meta.index)
	return outcome
}

// reuse empties a buffer, and lets it go if one large request has swollen it.
func reuse[T any](buffer []T) []T {
	if cap(buffer) > 4<<20 {
		return nil
	}
	return buffer[:0]
}
