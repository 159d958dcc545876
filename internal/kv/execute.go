package kv

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// applyRequest appends the wrapped response to a buffer.
func (m *Machine) applyRequest(buffer, wrapped []byte, author Author, seat int) []byte {
	tx := m.tx
	if tx.abandoned() {
		return m.appendError(buffer, pb.Error_ERROR_BUSY, wrapped)
	}
	m.budget.chargeTo(author.Payer())
	wrapped = m.audit.takeLabel(wrapped)
	// Nobody waits for the responses to these two, unless a client's author has been corrupted into
	// one of them. That client must not be told of a success.
	switch author {
	case ByOperator:
		m.group.countProposal(wrapped, seat)
		m.audit.countVote(seat)
		return m.appendError(buffer, pb.Error_ERROR_CHECKSUM, wrapped)
	case ByClock:
		m.cohorts.countClaims(wrapped, seat)
		return m.appendError(buffer, pb.Error_ERROR_CHECKSUM, wrapped)
	}
	tx.writable, wrapped = author.SplitWritable(wrapped)
	tx.store.Charge(int64(len(tx.writable) / decodedBytesPerWork))
	r, err := m.opener.Open(wrapped)
	if err == nil && author == ByTimers && r.GetExpiryVotes() != nil {
		tx.client, tx.inDebt = 0, false
		m.reaper.countVotes(r.GetExpiryVotes(), seat)
		return m.appendResponse(buffer, new(pb.Response), wrapped)
	}
	if err == nil {
		err = m.admit(r, wrapped, author, false)
	}
	switch {
	case err != nil:
		return m.appendError(buffer, err, wrapped)
	case needsSession(r):
		return m.applyOnce(buffer, r, wrapped)
	}
	return m.appendResponse(buffer, m.execute(r), wrapped)
}

// applyOnce is applyRequest for a write in a session.
func (m *Machine) applyOnce(buffer []byte, r *pb.Request, wrapped []byte) []byte {
	switch first, err := m.sessions.recall(r.Session, wrapped); {
	case err != nil:
		return m.appendError(buffer, err, wrapped)
	case first != nil:
		return append(buffer, first...)
	}
	start := len(buffer)
	response := m.execute(r)
	refused := response.Error == pb.Error_ERROR_BUSY || m.tx.lacksLabel()
	if buffer = m.appendResponse(buffer, response, wrapped); !refused {
		m.sessions.keepResponse(r.Session.Sequence, buffer[start:])
	}
	return buffer
}

// admit makes a request's author the current client, and checks the client's budget and the
// request's validity.
func (m *Machine) admit(r *pb.Request, wrapped []byte, author Author, read bool) error {
	tx := m.tx
	if tx.client, tx.named = Owner(author).Limited(), Owner(author); !tx.named.Sane() {
		return pb.Error_ERROR_CHECKSUM
	}
	if tx.rules < format.Rules9 && (r.GetAcquire() != nil || r.GetRelease() != nil || r.GetLeader() != nil) {
		r.Op = nil // those rules know no such request
	}
	if tx.keepsOut(r) {
		return pb.Error_ERROR_RESERVE
	}
	work, exempt := validationWork(r, len(wrapped)), isPlainRenewal(r, len(wrapped))
	allowed := exempt || read && isFence(r) && m.budget.allowsFence(work)
	if !exempt && tx.hasSpent(tx.limits.ceiling()) || !m.budget.withinBudget(allowed, work, read) {
		return pb.Error_ERROR_BUSY
	}
	tx.rationing = tx.inDebt || tx.shareIsSpent()
	tx.store.Charge(work)
	return ValidateAtSize(r, len(wrapped)-pb.ChecksumSize)
}

// execute runs a valid request. The response lasts until the next one starts.
func (m *Machine) execute(r *pb.Request) *pb.Response {
	tx := m.tx
	m.reaper.makeWay(r)
	tx.startRequest()
	tx.request.inSession, tx.response = needsSession(r), pb.Response{}
	response := &tx.response
	if !tx.ration(r) || m.restore.closedTo(r) {
		response.Error = tx.request.failure
		return response
	}
	var produced *production
	if r.Producer != nil {
		if produced = m.producers.start(r, response); produced == nil {
			return response
		}
	}
	switch op := r.Op.(type) {
	case *pb.Request_Range:
		response.Result = tx.spares.asGet.of(pb.Response_Range{Range: m.operations.rangeKeys(op.Range)})
	case *pb.Request_Put:
		response.Result = tx.spares.asPut.of(pb.Response_Put{Put: m.operations.put(op.Put)})
	case *pb.Request_DeleteRange:
		response.Result = &pb.Response_DeleteRange{DeleteRange: m.operations.deleteRange(op.DeleteRange)}
	case *pb.Request_Add:
		response.Result = tx.spares.asAdd.of(pb.Response_Add{Add: m.operations.add(op.Add)})
	case *pb.Request_Txn:
		response.Result = tx.spares.asTxn.of(pb.Response_Txn{Txn: m.operations.conditional(op.Txn)})
	case *pb.Request_Acquire:
		response.Result = &pb.Response_Acquire{Acquire: m.locks.acquire(op.Acquire)}
	case *pb.Request_Release:
		response.Result = &pb.Response_Release{Release: m.locks.release(op.Release)}
	case *pb.Request_Leader:
		response.Result = &pb.Response_Leader{Leader: m.locks.leader(op.Leader)}
	case *pb.Request_LeaseRenew:
		response.Result = tx.spares.asRenew.of(pb.Response_LeaseRenew{LeaseRenew: m.leases.renew(op.LeaseRenew.Id)})
	case *pb.Request_LeaseGrant:
		response.Result = &pb.Response_LeaseGrant{LeaseGrant: m.leases.grant(op.LeaseGrant)}
	case *pb.Request_LeaseRevoke:
		if m.reaper.revokeAsked(op.LeaseRevoke) {
			response.Result = &pb.Response_LeaseRevoke{LeaseRevoke: new(pb.LeaseRevokeResponse)}
		} else {
			response.Error = pb.Error_ERROR_LEASE_ENDING
		}
	case *pb.Request_LeaseTimeToLive:
		response.Result = &pb.Response_LeaseTimeToLive{LeaseTimeToLive: m.leases.timeToLive(op.LeaseTimeToLive)}
	case *pb.Request_LeaseList:
		response.Result = &pb.Response_LeaseList{LeaseList: m.leases.list(op.LeaseList)}
	case *pb.Request_History:
		response.Result = &pb.Response_History{History: m.events.read(op.History)}
	case *pb.Request_Compact:
		response.Result = &pb.Response_Compact{Compact: m.history.compact(op.Compact.Revision)}
	case *pb.Request_SessionOpen:
		response.Result = &pb.Response_SessionOpen{SessionOpen: m.sessions.open()}
	case *pb.Request_SessionClose:
		response.Result = &pb.Response_SessionClose{SessionClose: m.sessions.close(op.SessionClose)}
	case *pb.Request_ProducerList:
		response.Result = &pb.Response_ProducerList{ProducerList: m.producers.list(op.ProducerList.Name)}
	case *pb.Request_ProducerRetire:
		response.Result = &pb.Response_ProducerRetire{ProducerRetire: m.producers.retire(op.ProducerRetire.Name)}
	case *pb.Request_Audit:
		response.Result = &pb.Response_Audit{Audit: m.audit.read(op.Audit)}
	case *pb.Request_AuditSet:
		response.Result = &pb.Response_AuditSet{AuditSet: m.audit.set(op.AuditSet)}
	case *pb.Request_AuditList:
		response.Result = &pb.Response_AuditList{AuditList: m.audit.trails()}
	case *pb.Request_Status:
		response.Result = &pb.Response_Status{Status: m.status()}
	case *pb.Request_Hash:
		response.Result = &pb.Response_Hash{Hash: m.history.hash(op.Hash.Revision)}
	case *pb.Request_Epochs:
		response.Result = &pb.Response_Epochs{Epochs: m.epochs.list(op.Epochs)}
	case *pb.Request_Backup:
		response.Result = &pb.Response_Backup{Backup: m.backup.page(op.Backup)}
	case *pb.Request_Mirror:
		response.Result = &pb.Response_Mirror{Mirror: m.backup.piece(op.Mirror)}
	case *pb.Request_Restore:
		response.Result = &pb.Response_Restore{Restore: m.restore.step(op.Restore)}
	case *pb.Request_NextManifest:
		response.Result = &pb.Response_NextManifest{NextManifest: m.group.swapProposal(op.NextManifest)}
	case *pb.Request_Revocations:
		response.Result = &pb.Response_Revocations{Revocations: m.group.swapRevocations(op.Revocations)}
	}
	return m.conclude(r, response, produced)
}

// conclude commits a request that has run, or rolls it back.
func (m *Machine) conclude(r *pb.Request, response *pb.Response, produced *production) *pb.Response {
	tx := m.tx
	if tx.dataBytesAfter() > tx.request.dataBytesBefore && !m.Restoring() { // a full group has room for a restore's lease
		m.accounts.requireRoom(0, 0)
	}
	m.sessions.requireMemorable(r, response)
	if fencedOut(r, response) {
		produced = nil
	}
	if produced != nil {
		m.producers.prepare(produced, response)
	}
	if tx.salvage != nil {
		tx.salvage.judge(produced != nil)
	}
	if !tx.failed() {
		m.keys.commit()
		if produced != nil {
			m.producers.commit(produced)
		}
		return response
	}
	m.keys.rollBack()
	response.Result, response.Error = nil, tx.request.failure
	if response.Error == pb.Error_ERROR_COMPACTED {
		response.CompactRevision = max(response.CompactRevision, tx.meta.compacted)
	}
	return response
}

func (m *Machine) status() *pb.StatusResponse {
	tx := m.tx
	return &pb.StatusResponse{
		Keys:            tx.meta.keys,
		Leases:          m.leases.ofClients(),
		Sessions:        tx.meta.sessions,
		DataBytes:       tx.meta.charged(),
		ProducerBytes:   tx.meta.producerBytes,
		HistoryBytes:    tx.meta.historyBytes,
		QuotaBytes:      tx.settings().QuotaBytes,
		CompactRevision: max(tx.meta.compacted, 0),
		Reserve:         tx.awaitsRestore(),
	}
}

// appendResponse appends the wrapped response to a buffer, and then clears the response.
func (m *Machine) appendResponse(buffer []byte, response *pb.Response, wrappedRequest []byte) []byte {
	tx := m.tx
	m.header.Epoch, m.header.Index = uint64(tx.meta.epoch), uint64(tx.meta.index)
	response.Header = &m.header
	start := len(buffer)
	buffer = pb.AppendWrappedResponse(buffer, response, wrappedRequest)
	tx.chargeResponse(len(buffer) - start)
	*response, tx.spares = pb.Response{}, spares{}
	return buffer
}

func (m *Machine) appendError(buffer []byte, err error, wrappedRequest []byte) []byte {
	code, ok := err.(pb.Error)
	if !ok {
		code = pb.Error_ERROR_MALFORMED
	}
	if m.tx.awaitsRestore() { // whose stamp nobody may see unasked
		return pb.AppendWrappedResponse(buffer, &pb.Response{Error: code}, wrappedRequest)
	}
	return m.appendResponse(buffer, &pb.Response{Error: code}, wrappedRequest)
}
