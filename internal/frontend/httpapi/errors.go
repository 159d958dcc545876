package httpapi

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// A failure is an error as a client is told it.
type failure struct {
	status               int
	code, field, message string
}

func (f *failure) Error() string { return f.message }

func (f *failure) members(o object) object {
	if o = o.text("error", f.code).text("message", f.message); f.field != "" {
		o = o.text("field", f.field)
	}
	return o
}

// invalid makes a sentence of a field's name, if there is one, and a complaint.
func invalid(field, complaint string) *failure {
	return &failure{http.StatusBadRequest, "invalid", field, strings.TrimSpace(field + " " + complaint)}
}

var (
	errWrongDigest = &failure{http.StatusBadRequest, "checksum", digestHeader, "the body does not match its digest"}
	errNoSuchCall  = &failure{http.StatusNotFound, "no_such_call", "", "there is no such call"}
	errNotPost     = &failure{http.StatusMethodNotAllowed, "not_post", "", "every call is a POST"}
	errLongBody    = &failure{http.StatusRequestEntityTooLarge, "too_large", "", "the body is over 4 MiB"}
	errOtherGroup  = &failure{http.StatusMisdirectedRequest, "other_group", groupHeader, "this replica belongs to another group"}
	errNewEpoch    = &failure{http.StatusServiceUnavailable, "unavailable", "", "an epoch opened meanwhile"}
)

// ErrorWords returns all that those say, which changes only if memory is damaged.
func ErrorWords() []byte {
	return fmt.Append(nil, *errWrongDigest, *errNoSuchCall, *errNotPost, *errLongBody, *errOtherGroup, *errNewEpoch)
}

// tell words the error that ends a call. If that is a refusal, it counts it, and adds its reason and advice.
func (c *call) tell(err error, wrote bool) (status int, _ members) {
	f := failureOf(err, wrote)
	reason, refused := backend.ReasonOf(err)
	if c.connection.Caller.CountRefusal(err); !refused || f.status != http.StatusServiceUnavailable {
		return f.status, f.members
	}
	retry := reason.Retry()
	if retry != pb.RetryElsewhere && !backend.Fit(c.backend) {
		retry = pb.RetryElsewhere
	} else if retry == pb.RetryLater {
		f.code = "busy"
	}
	return f.status, func(o object) object {
		return f.members(o).text("reason", reason.Label()).text("retry", retry.String())
	}
}

// failureOf words any error. One that does not say what became of a call that has sent a write leaves that unknown.
func failureOf(err error, wrote bool) *failure {
	if f, worded := err.(*failure); worded {
		return f
	}
	f := &failure{message: strings.TrimPrefix(err.Error(), "keelhaul: ")}
	switch code, isVerdict := err.(pb.Error); {
	case isVerdict:
		f.status, f.code, f.field = verdictOf(code)
	case errors.Is(err, access.ErrRevoked):
		f.status, f.code = http.StatusUnauthorized, "revoked"
	case errors.Is(err, backend.ErrRefused) || !wrote:
		f.status, f.code = http.StatusServiceUnavailable, "unavailable"
	default:
		f.status, f.code = http.StatusGatewayTimeout, "unknown"
	}
	return f
}

// verdictOf words an error of the state machine's.
func verdictOf(err pb.Error) (status int, code, field string) {
	switch err {
	case pb.Error_ERROR_LEASE_TTL_TOO_LARGE:
		return http.StatusBadRequest, "invalid", "ttl"
	case pb.Error_ERROR_DUPLICATE_KEY:
		return http.StatusBadRequest, "invalid", "put"
	case pb.Error_ERROR_DENIED:
		return http.StatusForbidden, "denied", ""
	case pb.Error_ERROR_PRODUCER_TAKEN:
		return http.StatusForbidden, "producer_taken", "producer"
	case pb.Error_ERROR_SEQUENCE_PASSED:
		return http.StatusConflict, "sequence_passed", "sequence"
	case pb.Error_ERROR_SEQUENCE_LOST:
		return http.StatusConflict, "sequence_lost", "follows"
	case pb.Error_ERROR_SEQUENCE_REUSED:
		return http.StatusConflict, "sequence_reused", "sequence"
	case pb.Error_ERROR_LEASE_NOT_FOUND:
		return http.StatusGone, "lease_ended", "lease"
	case pb.Error_ERROR_COMPACTED:
		return http.StatusGone, "compacted", ""
	case pb.Error_ERROR_REQUEST_TOO_LARGE:
		return http.StatusRequestEntityTooLarge, "too_large", "value"
	case pb.Error_ERROR_RESPONSE_TOO_LARGE:
		return http.StatusRequestEntityTooLarge, "response_too_large", "key"
	case pb.Error_ERROR_TOO_MUCH_WORK:
		return http.StatusRequestEntityTooLarge, "too_much_work", ""
	case pb.Error_ERROR_NOT_A_NUMBER:
		return http.StatusUnprocessableEntity, "not_a_number", "key"
	case pb.Error_ERROR_OVERFLOW:
		return http.StatusUnprocessableEntity, "overflow", "delta"
	case pb.Error_ERROR_FUTURE_REVISION:
		return http.StatusUnprocessableEntity, "future_revision", "at"
	case pb.Error_ERROR_NOT_AUDITED:
		return http.StatusUnprocessableEntity, "not_audited", ""
	case pb.Error_ERROR_NO_SPACE:
		return http.StatusInsufficientStorage, "no_space", ""
	}
	return http.StatusInternalServerError, "internal", "" // no translation of ours gives cause for the rest
}
