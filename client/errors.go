package client

import (
	"errors"
	"fmt"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Errors that a group answers with. The rest, which mean a mistake in the
// request, are the other values of [pb.Error].
var (
	ErrLeaseNotFound  error = pb.Error_ERROR_LEASE_NOT_FOUND
	ErrCompacted      error = pb.Error_ERROR_COMPACTED
	ErrFutureRevision error = pb.Error_ERROR_FUTURE_REVISION
	ErrNotANumber     error = pb.Error_ERROR_NOT_A_NUMBER
	ErrOverflow       error = pb.Error_ERROR_OVERFLOW
	ErrNoSpace        error = pb.Error_ERROR_NO_SPACE
	ErrTooLarge       error = pb.Error_ERROR_REQUEST_TOO_LARGE
	ErrTooManyOps     error = pb.Error_ERROR_TOO_MANY_OPS
	// ErrDenied means that the client's certificate does not allow the request. Another
	// client's lease is not denied, but not found.
	ErrDenied      error = pb.Error_ERROR_DENIED
	ErrTooMuchWork error = pb.Error_ERROR_TOO_MUCH_WORK
	// ErrLeaseEnding is the cause of an unknown outcome if a revocation could not wait for the last keys of a
	// very large lease. The group deletes the rest.
	ErrLeaseEnding error = pb.Error_ERROR_LEASE_ENDING

	// ErrSequencePassed means that the producer of an [Op.Once] has gone on to a higher sequence, ErrSequenceReused
	// that it has used this one for a different write, and ErrProducerTaken that its name is another client's.
	ErrSequencePassed error = pb.Error_ERROR_SEQUENCE_PASSED
	ErrSequenceReused error = pb.Error_ERROR_SEQUENCE_REUSED
	ErrProducerTaken  error = pb.Error_ERROR_PRODUCER_TAKEN
	// ErrSequenceLost means that the group no longer has the last write that this client knew of the producer, as after
	// a restore. The producer's writes get it until [InspectProducer] has told the client where to go on.
	ErrSequenceLost error = pb.Error_ERROR_SEQUENCE_LOST
)

// Errors that the client makes. Match them with [errors.Is].
var (
	// ErrUnavailable means that a call ended unanswered and changed nothing. It
	// comes with the reason why the call ended, such as its context's error.
	ErrUnavailable = errors.New("keelhaul: no answer from the group")
	// ErrBusy means that a call was not sent: the client has [Config.MaxInFlight]
	// calls, or a thousand that a busy group has refused. Together with ErrUnavailable it means that
	// the group was overloaded until the call's time was up, or that a thousand others were waiting for that to end.
	ErrBusy   = errors.New("keelhaul: too many calls in flight")
	ErrClosed = errors.New("keelhaul: client is closed")
	// ErrRevoked means that replicas refuse the client's certificate. Later calls try
	// again, and succeed once [LoadTLS] finds a new one.
	ErrRevoked = errors.New("keelhaul: the client's certificate has been revoked")
	// ErrTooManyWatches means that the client's name or host has as many watches as a replica allows.
	ErrTooManyWatches = errors.New("keelhaul: too many watches")
	// ErrOtherGroup means that the endpoints are of different groups, none of which has most of them, or that most
	// are not of the one that the client was given or met first. Stamps mean nothing in another, so go on with a new Client.
	ErrOtherGroup = errors.New("keelhaul: endpoints belong to another group")
	// ErrCertificate means that most endpoints refuse the client's certificate, or show one that it does not
	// trust. A call ends with it when its time is up, having changed nothing. Later calls try again.
	ErrCertificate = errors.New("keelhaul: a certificate is refused")

	// ErrLeaseLapsed means that a lease has ended, or may have by now.
	ErrLeaseLapsed = errors.New("keelhaul: lease may have lapsed")
	// ErrReleased means that a lease or lock was given up by its holder.
	ErrReleased = errors.New("keelhaul: released")
	// ErrFenced means that the condition of an [Op.Fenced] failed, and nothing changed.
	ErrFenced = errors.New("keelhaul: the lock is no longer held")
	// ErrLocked is how [Client.TryLock] fails when the lock is held.
	ErrLocked = errors.New("keelhaul: lock is held by another")

	ErrSpansGroups = errors.New("keelhaul: request spans more than one group")
	ErrNoRoute     = errors.New("keelhaul: no group for the request")
)

// UnknownOutcomeError means that a write may have taken effect, or may yet, at
// most once. A read that does not find it proves nothing, since it may still be on its
// way. A write with [Op.Once] is safe to repeat. Guard any other so that only one of the copies can take effect.
type UnknownOutcomeError struct {
	// Cause is why the client stopped trying.
	Cause error
}

func (e *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("keelhaul: the write may or may not take effect: %v", e.Cause)
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Cause }

// RefusalOf returns the reason for which a replica last refused a call that has failed, if one did.
func RefusalOf(err error) (_ pb.Refusal, refused bool) {
	if at, ok := errors.AsType[*replicaError](err); ok {
		switch trouble := at.trouble.(type) {
		case pb.Refusal:
			return trouble, true
		case *wordedRefusal:
			return trouble.reason, true
		}
	}
	return 0, false
}

// wordedRefusal is a refusal of which a replica has said more than its reason does.
type wordedRefusal struct {
	reason pb.Refusal
	text   string
}

func (r *wordedRefusal) Error() string { return r.text }

// troubleIn returns why a reply has no response.
func troubleIn(reply *pb.Reply) error {
	switch {
	case reply.Failure != pb.Failure_FAILURE_REFUSED:
		return errors.New(reply.Reason)
	case reply.Reason == reply.Refusal.Error():
		return reply.Refusal.Known()
	}
	return &wordedRefusal{reply.Refusal.Known(), reply.Reason}
}

// replicaError says where a trouble was met.
type replicaError struct {
	address string
	trouble error
}

// Error has no Unwrap beside it: the trouble explains an outcome, and must not
// be mistaken for one.
func (e *replicaError) Error() string { return e.address + ": " + e.trouble.Error() }
