package kv

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// request is the state of the current request. A request writes directly to the store, and is
// rolled back if it then fails.
type request struct {
	failure pb.Error // the first; once set, results are thrown away
	room    int64    // left in the response
	copies  []byte   // backs the keys and values in the response
	// inSession says that a session will keep the response.
	inSession bool
	// production is nil unless the request names a producer.
	production *production
	// deletion is how an audit trail names the request's deletions.
	deletion pb.AuditKind
	// endings is nil until the request needs them. ending is nil unless its deletions are a slice of one.
	endings []ending
	ending  *ending

	// In a replay, unsureChanges counts the deletions of keys that may not have been there, and
	// padding is how much longer the response may have been: see salvage.go.
	unsureChanges int
	padding       int64
	// supposedToFail is set if its failure is the answer of a trial: see trials.go.
	supposedToFail bool

	// See ration.go.
	workBefore, maxWork int64

	// The values that a rollback restores.
	changesBefore   int
	dataBytesBefore int64

	pending     []change
	changeBytes int64 // the sum of their changeSize
}

func (m *Machine) startRequest() {
	m.request = request{
		deletion:        pb.AuditKind_AUDIT_KIND_DELETE,
		workBefore:      m.work(),
		maxWork:         m.limits.maxWorkFor(m.client),
		room:            m.limits.ResponseBytes,
		copies:          reuse(m.request.copies),
		changesBefore:   len(m.changes),
		dataBytesBefore: m.meta.dataBytes,
		pending:         m.request.pending[:0],
	}
}

// execute runs a valid request. The response lasts until the next one starts.
func (m *Machine) execute(r *pb.Request) *pb.Response {
	m.startRequest()
	m.request.inSession, m.response = needsSession(r), pb.Response{}
	response := &m.response
	if !m.ration(r) || m.closedTo(r) {
		response.Error = m.request.failure
		return response
	}
	if r.Producer != nil && !m.beginProduction(r, response) {
		return response
	}
	switch op := r.Op.(type) {
	case *pb.Request_Range:
		response.Result = m.spares.asGet.of(pb.Response_Range{Range: m.rangeKeys(op.Range)})
	case *pb.Request_Put:
		response.Result = m.spares.asPut.of(pb.Response_Put{Put: m.put(op.Put)})
	case *pb.Request_DeleteRange:
		response.Result = &pb.Response_DeleteRange{DeleteRange: m.deleteRange(op.DeleteRange)}
	case *pb.Request_Add:
		response.Result = m.spares.asAdd.of(pb.Response_Add{Add: m.add(op.Add)})
	case *pb.Request_Txn:
		response.Result = m.spares.asTxn.of(pb.Response_Txn{Txn: m.txn(op.Txn)})
	case *pb.Request_LeaseRenew:
		response.Result = m.spares.asRenew.of(pb.Response_LeaseRenew{LeaseRenew: m.renew(op.LeaseRenew.Id)})
	case *pb.Request_LeaseGrant:
		response.Result = &pb.Response_LeaseGrant{LeaseGrant: m.grant(op.LeaseGrant)}
	case *pb.Request_LeaseRevoke:
		m.request.deletion = pb.AuditKind_AUDIT_KIND_REVOKE
		if op.LeaseRevoke.Again && !m.isEnding(op.LeaseRevoke.Id) || m.revoke(op.LeaseRevoke.Id) {
			response.Result = &pb.Response_LeaseRevoke{LeaseRevoke: new(pb.LeaseRevokeResponse)}
		} else {
			response.Error = pb.Error_ERROR_LEASE_ENDING
		}
	case *pb.Request_LeaseTimeToLive:
		response.Result = &pb.Response_LeaseTimeToLive{LeaseTimeToLive: m.timeToLive(op.LeaseTimeToLive)}
	case *pb.Request_LeaseList:
		response.Result = &pb.Response_LeaseList{LeaseList: m.listLeases(op.LeaseList)}
	case *pb.Request_History:
		response.Result = &pb.Response_History{History: m.history(op.History)}
	case *pb.Request_Compact:
		response.Result = &pb.Response_Compact{Compact: m.compact(op.Compact.Revision)}
	case *pb.Request_SessionOpen:
		response.Result = &pb.Response_SessionOpen{SessionOpen: m.openSession()}
	case *pb.Request_SessionClose:
		response.Result = &pb.Response_SessionClose{SessionClose: m.closeSession(op.SessionClose)}
	case *pb.Request_ProducerList:
		response.Result = &pb.Response_ProducerList{ProducerList: m.listProducers(op.ProducerList.Name)}
	case *pb.Request_ProducerRetire:
		response.Result = &pb.Response_ProducerRetire{ProducerRetire: m.retireProducer(op.ProducerRetire.Name)}
	case *pb.Request_Audit:
		response.Result = &pb.Response_Audit{Audit: m.audit.read(op.Audit)}
	case *pb.Request_AuditSet:
		response.Result = &pb.Response_AuditSet{AuditSet: m.audit.set(op.AuditSet)}
	case *pb.Request_AuditList:
		response.Result = &pb.Response_AuditList{AuditList: m.audit.trails()}
	case *pb.Request_Status:
		response.Result = &pb.Response_Status{Status: m.status()}
	case *pb.Request_Hash:
		response.Result = &pb.Response_Hash{Hash: m.hash(op.Hash.Revision)}
	case *pb.Request_Epochs:
		response.Result = &pb.Response_Epochs{Epochs: m.listEpochs(op.Epochs)}
	case *pb.Request_Backup:
		response.Result = &pb.Response_Backup{Backup: m.backUp(op.Backup)}
	case *pb.Request_Restore:
		response.Result = &pb.Response_Restore{Restore: m.restore(op.Restore)}
	case *pb.Request_NextManifest:
		response.Result = &pb.Response_NextManifest{NextManifest: m.swapProposal(op.NextManifest)}
	case *pb.Request_Revocations:
		response.Result = &pb.Response_Revocations{Revocations: m.swapRevocations(op.Revocations)}
	}
	return m.conclude(r, response)
}

// conclude commits a request that has run, or rolls it back.
func (m *Machine) conclude(r *pb.Request, response *pb.Response) *pb.Response {
	if m.meta.dataBytes > m.request.dataBytesBefore && !m.Restoring() { // a full group has room for a restore's lease
		m.requireRoom(0, 0)
	}
	m.requireMemorable(r, response)
	produced := m.request.production
	if fencedOut(r, response) {
		produced = nil
	}
	if produced != nil {
		m.prepareProduction(produced, response)
	}
	mayHaveChangedNothing := m.request.unsureChanges > 0 && m.request.unsureChanges == len(m.request.pending)
	if mayHaveChangedNothing {
		changed, ok := m.suppose()
		if mayHaveChangedNothing = !ok; ok && !changed {
			m.rollBack()
		}
	}
	surelyFailed := m.request.supposedToFail || m.request.failure == pb.Error_ERROR_LEASE_NOT_FOUND || m.lacksLabel() && m.request.unsureChanges == 0
	if m.failed() && !surelyFailed || mayHaveChangedNothing {
		m.requireExact()
	}
	if m.guessed() {
		m.fail(pb.Error_ERROR_BUSY)
	}
	if !m.failed() {
		m.commit()
		if produced != nil {
			m.commitProduction(produced)
		}
		return response
	}
	m.rollBack()
	response.Result, response.Error = nil, m.request.failure
	if response.Error == pb.Error_ERROR_COMPACTED {
		response.CompactRevision = max(response.CompactRevision, m.meta.compacted)
	}
	return response
}

func (m *Machine) fail(code pb.Error) {
	if code == pb.Error_ERROR_TOO_MUCH_WORK && m.rationing {
		code = pb.Error_ERROR_BUSY
	}
	if !m.failed() {
		m.request.failure = code
	}
}

func (m *Machine) failed() bool { return m.request.failure != pb.Error_ERROR_NONE }

// keep makes bytes of the store last as long as the request. Only a write needs a copy for that.
func (m *Machine) keep(data []byte) []byte {
	m.store.Charge(int64(len(data) / copiedBytesPerWork))
	if m.reading {
		return data
	}
	copies := m.request.copies
	if len(data) > cap(copies)-len(copies) {
		// Earlier copies stay where they are, so there is nothing to move.
		copies = make([]byte, 0, max(len(data), 64<<10))
	}
	m.request.copies = append(copies, data...)
	return slices.Clip(m.request.copies[len(copies):])
}

// revision returns the revision that the request sees, which is the request's own new revision once
// it has written.
func (m *Machine) revision() int64 {
	if len(m.request.pending) > 0 {
		return m.meta.index + 1
	}
	return m.meta.index
}

// commit makes a revision of the request's changes, if it has any. A later slice of an ending only adds to one.
func (m *Machine) commit() {
	if len(m.request.pending) > 0 {
		first := m.firstMoment()
		if m.remember(m.request.pending, first); first.step == 0 {
			m.addRevision(m.changes[m.request.changesBefore:])
		}
		m.audit.record(m.request.pending)
	}
	if e := m.request.ending; e != nil {
		m.commitSlice(e)
	}
	m.forgetPending()
}

func (m *Machine) rollBack() {
	for _, c := range slices.Backward(m.request.pending) {
		before, after := decodeRecord(c.before), decodeRecord(c.after)
		m.replace(c.key, &after, &before)
	}
	m.changes = m.changes[:m.request.changesBefore]
	m.forgetPending()
}

// forgetPending lets go of the buffers that a large request outgrew.
func (m *Machine) forgetPending() {
	if m.request.pending = m.request.pending[:0]; cap(m.request.pending) > maxTxnOps {
		m.request.pending = nil
	}
}
