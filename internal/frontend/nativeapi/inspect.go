package nativeapi

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	// maxRequestBytes is etcd's limit, with room for a session and a checksum.
	maxRequestBytes = kvapi.MaxRequestBytes + 128
	// maxDepth is beyond the nesting that the limit on operations allows.
	maxDepth = 130
	// maxTxnParts bounds comparisons and operations before they are decoded, which
	// makes a hundred bytes of two.
	maxTxnParts = 1 << 14
	// longestCheck bounds what is decoded to see whether it checks a lock.
	longestCheck = 16 << 10
)

// Field numbers in Request, TxnRequest, Op and AcquireRequest. A fuzz test holds them to the
// generated decoder.
const (
	requestSession        = 1
	requestRange          = 2
	requestTxn            = 6
	requestLeaseRenew     = 7
	requestTimeToLive     = 10
	requestLeaseList      = 11
	requestHistory        = 12
	requestStatus         = 16
	requestHash           = 17
	requestEpochs         = 18
	requestExpiryVotes    = 19
	requestBackup         = 22
	requestRestore        = 23
	requestProducer       = 24
	requestProducerList   = 25
	requestProducerRetire = 26
	requestRevocations    = 30
	requestAudit          = 36
	requestAuditSet       = 37
	requestAuditList      = 38
	requestForReserve     = 50
	requestMirror         = 52
	requestAcquire        = 53
	requestRelease        = 54
	requestLeader         = 55

	txnSuccess, txnFailure = 2, 3
	txnLong, txnTerse      = 4, 5
	opRange, opTxn         = 1, 4
	acquireStep            = 6
)

// Inspect decides whether a client may make a request, and whether it can skip
// the log. The state machine decodes and judges it anyway, so here it is only
// skimmed, which allocates nothing unless it may be the check of a lock.
func Inspect(wrapped []byte) (backend.Request, pb.Error) {
	if len(wrapped) > maxRequestBytes {
		return backend.Request{}, pb.Error_ERROR_REQUEST_TOO_LARGE
	}
	return InspectRelayed(wrapped)
}

// InspectRelayed is Inspect for a request that a gateway may have taken by any API. The others allow longer reads.
func InspectRelayed(wrapped []byte) (backend.Request, pb.Error) {
	size := len(wrapped) - pb.ChecksumSize
	if size < 0 || checksum.Of(wrapped[:size]) != checksum.Hash(wrapped[size:]) {
		return backend.Request{}, pb.Error_ERROR_CHECKSUM
	}
	var s skim
	s.request(wrapped[:size])
	if s.code == pb.Error_ERROR_NONE && s.ops != 1 {
		s.code = pb.Error_ERROR_MALFORMED
	} else if s.writes && len(wrapped) > maxRequestBytes {
		s.code = pb.Error_ERROR_REQUEST_TOO_LARGE
	}
	if s.mayCheck && s.code == pb.Error_ERROR_NONE && size <= longestCheck {
		request, err := pb.UnwrapRequest(wrapped)
		s.renews = err == nil && kvapi.Renews(request)
	}
	return backend.Request{Wrapped: wrapped, ReadOnly: !s.writes, Renewal: s.renews, Privileged: s.restores}, s.code
}

// InspectRevocations is for the one request that a gateway may make, and no client. It reports whether this is that.
func InspectRevocations(wrapped []byte) (_ backend.Request, is bool) {
	body := wrapped[:max(len(wrapped)-pb.ChecksumSize, 0)]
	if number, _, size := protowire.ConsumeField(body); number != requestRevocations || size != len(body) {
		return backend.Request{}, false
	}
	request, err := pb.UnwrapRequest(wrapped)
	return backend.Request{Wrapped: wrapped, ReadOnly: err == nil && kvapi.ReadOnly(request)}, err == nil
}

type skim struct {
	ops, parts               int
	writes, renews, restores bool
	// branches is set if a transaction has any operation, and mayCheck if it has as few parts as the check of a lock.
	branches, mayCheck bool
	code               pb.Error
}

func (s *skim) request(message []byte) {
	s.fields(message, false, func(number protowire.Number, value []byte) {
		switch number {
		case requestSession, requestProducer, requestForReserve:
			return
		case requestRange, requestTimeToLive, requestLeaseList, requestHistory, requestStatus, requestHash, requestEpochs, requestBackup, requestProducerList,
			requestAudit, requestAuditList, requestMirror, requestLeader:
		case requestProducerRetire, requestAuditSet, requestRelease:
			s.writes = true
		case requestAcquire:
			s.acquire(value)
		case requestLeaseRenew:
			s.writes, s.renews = true, true
		case requestRestore:
			s.writes, s.restores = true, true
		case requestTxn:
			s.txn(value, 1)
			s.mayCheck = s.parts > 0 && s.parts <= kvapi.MostChecked && !s.branches
		default:
			s.writes = true
			if number >= requestExpiryVotes {
				s.code = pb.Error_ERROR_MALFORMED
			}
		}
		s.ops++
	})
}

func (s *skim) txn(message []byte, depth int) {
	if depth > maxDepth {
		s.code = pb.Error_ERROR_TOO_MANY_OPS
		return
	}
	s.fields(message, true, func(number protowire.Number, op []byte) {
		if s.parts++; s.parts > maxTxnParts {
			s.code = pb.Error_ERROR_TOO_MANY_OPS
		}
		if number != txnSuccess && number != txnFailure {
			return
		}
		s.branches = true
		s.fields(op, false, func(number protowire.Number, value []byte) {
			if number == opTxn {
				s.txn(value, depth+1)
			} else if number != opRange {
				s.writes = true
			}
		})
	})
}

func (s *skim) acquire(message []byte) {
	var step uint64
	for len(message) > 0 && s.code == pb.Error_ERROR_NONE {
		number, kind, size := protowire.ConsumeField(message)
		if s.parts++; size < 0 || kind == protowire.StartGroupType || s.parts > maxTxnParts {
			s.code = pb.Error_ERROR_MALFORMED
			return
		} else if number == acquireStep {
			_, _, tagSize := protowire.ConsumeTag(message)
			step, _ = protowire.ConsumeVarint(message[tagSize:])
		}
		message = message[size:]
	}
	s.writes = s.writes || pb.AcquireStep(step) != pb.AcquireStep_ACQUIRE_STEP_LOOK
}

// fields visits a message whose fields are all messages, as these three are, but for a transaction's flags.
// Anything else is rejected, so that no decoder can read it in another way.
func (s *skim) fields(message []byte, isTxn bool, visit func(protowire.Number, []byte)) {
	for len(message) > 0 && s.code == pb.Error_ERROR_NONE {
		number, kind, tagSize := protowire.ConsumeTag(message)
		if isTxn && (number == txnLong || number == txnTerse) && kind == protowire.VarintType && tagSize < len(message) && message[tagSize] <= 1 {
			message = message[tagSize+1:]
			continue
		}
		if tagSize < 0 || kind != protowire.BytesType {
			s.code = pb.Error_ERROR_MALFORMED
			return
		}
		value, valueSize := protowire.ConsumeBytes(message[tagSize:])
		if valueSize < 0 {
			s.code = pb.Error_ERROR_MALFORMED
			return
		}
		visit(number, value)
		message = message[tagSize+valueSize:]
	}
}

var errTooManyCalls = errors.New("keelhaul: the message has too many parts")

// DecodeList decodes a message that has a list of calls, whose bytes the result shares.
func DecodeList(encoded []byte, list interface{ UnmarshalVTUnsafe([]byte) error }) error {
	if err := CountCalls(encoded); err != nil {
		return err
	}
	return list.UnmarshalVTUnsafe(encoded)
}

// CountCalls refuses a message that would decode to far more than its size. No valid call is shorter than its checksum.
func CountCalls(encoded []byte) error {
	// Up to this size no message can decode to much.
	const harmless = 1 << 10
	for rest, room := encoded, len(encoded)/pb.ChecksumSize; len(encoded) > harmless && len(rest) > 0; room-- {
		_, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			return protowire.ParseError(size) // the decoder is more lenient, and might go on
		} else if room == 0 {
			return errTooManyCalls
		}
		rest = rest[size:]
	}
	return nil
}
