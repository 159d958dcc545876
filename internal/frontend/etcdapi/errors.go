package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

var errRevoked = status.Error(codes.Unauthenticated, "keelhaul: the client's certificate has been revoked")

var errStale = status.Error(codes.FailedPrecondition, "keelhaul: "+queue.ErrStale.Error())

// etcd's clients match errors by their text.
var etcdErrors = map[v1.Error]error{
	v1.Error_ERROR_REQUEST_TOO_LARGE:   rpctypes.ErrGRPCRequestTooLarge,
	v1.Error_ERROR_EMPTY_KEY:           rpctypes.ErrGRPCEmptyKey,
	v1.Error_ERROR_VALUE_PROVIDED:      rpctypes.ErrGRPCValueProvided,
	v1.Error_ERROR_LEASE_PROVIDED:      rpctypes.ErrGRPCLeaseProvided,
	v1.Error_ERROR_INVALID_SORT:        rpctypes.ErrGRPCInvalidSortOption,
	v1.Error_ERROR_TOO_MANY_OPS:        rpctypes.ErrGRPCTooManyOps,
	v1.Error_ERROR_DUPLICATE_KEY:       rpctypes.ErrGRPCDuplicateKey,
	v1.Error_ERROR_KEY_NOT_FOUND:       rpctypes.ErrGRPCKeyNotFound,
	v1.Error_ERROR_COMPACTED:           rpctypes.ErrGRPCCompacted,
	v1.Error_ERROR_FUTURE_REVISION:     rpctypes.ErrGRPCFutureRev,
	v1.Error_ERROR_NO_SPACE:            rpctypes.ErrGRPCNoSpace,
	v1.Error_ERROR_LEASE_NOT_FOUND:     rpctypes.ErrGRPCLeaseNotFound,
	v1.Error_ERROR_DENIED:              rpctypes.ErrGRPCPermissionDenied,
	v1.Error_ERROR_LEASE_EXISTS:        rpctypes.ErrGRPCLeaseExist,
	v1.Error_ERROR_LEASE_TTL_TOO_LARGE: rpctypes.ErrGRPCLeaseTTLTooLarge,

	v1.Error_ERROR_INVALID_PRODUCER:   status.Error(codes.InvalidArgument, v1.Error_ERROR_INVALID_PRODUCER.Error()),
	v1.Error_ERROR_RESPONSE_TOO_LARGE: status.Error(codes.InvalidArgument, v1.Error_ERROR_RESPONSE_TOO_LARGE.Error()),
	v1.Error_ERROR_SEQUENCE_PASSED:    status.Error(codes.Aborted, v1.Error_ERROR_SEQUENCE_PASSED.Error()),
	v1.Error_ERROR_SEQUENCE_REUSED:    status.Error(codes.AlreadyExists, v1.Error_ERROR_SEQUENCE_REUSED.Error()),
	v1.Error_ERROR_PRODUCER_TAKEN:     status.Error(codes.PermissionDenied, v1.Error_ERROR_PRODUCER_TAKEN.Error()),

	// A majority agreed that the request was damaged, and so skipped it.
	v1.Error_ERROR_CHECKSUM:      errNotExecuted,
	v1.Error_ERROR_MALFORMED:     status.Error(codes.InvalidArgument, v1.Error_ERROR_MALFORMED.Error()),
	v1.Error_ERROR_TOO_MUCH_WORK: status.Error(codes.ResourceExhausted, v1.Error_ERROR_TOO_MUCH_WORK.Error()),
}

// ErrorWords returns the code and the text of the errors that clients act on. They change only if memory is damaged.
func ErrorWords() (words []byte) {
	all := []error{errNotExecuted, errOverloaded, errRevoked, errStale, errStreamDamaged, rpc.ErrCorruptRequest,
		errLeaseEnded, errNotLeader, errNoLeader, errNoLeaderKey, errProducerInRecipe,
		rpctypes.ErrGRPCTimeout, rpctypes.ErrGRPCNoLeader, rpctypes.ErrGRPCAuthNotEnabled, rpctypes.ErrCompacted}
	for code := range v1.Error(2 * len(v1.Error_name)) { // which allows for gaps
		all = append(all, code, etcdError(code))
	}
	for reason := range v1.Refusals {
		words = fmt.Appendln(words, reason.Label(), reason.Retry(), reason)
		all = append(all, &refusedWrites[reason], &refusedReads[reason])
	}
	for _, err := range all {
		s := status.Convert(err)
		words = fmt.Appendln(words, uint32(s.Code()), s.Message())
	}
	return words
}

func etcdError(code v1.Error) error {
	if code == v1.Error_ERROR_NONE {
		return nil
	}
	if err, ok := etcdErrors[code]; ok {
		return err
	}
	return status.Error(codes.Internal, code.Error())
}

// worded gives an error of [access.Do] in etcd's words for a write.
func (s *Service) worded(ctx context.Context, err error) error {
	if code, ok := err.(v1.Error); ok || err == nil {
		return etcdError(code)
	}
	if err == queue.ErrStale {
		return errStale
	}
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return s.noAnswer(ctx, new(question), err)
}

// streamError says why a stream ends. After "no leader" clientv3 gives a watch
// up instead of resuming it elsewhere, so only those who ask for it get it.
func streamError(ctx context.Context, err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	if access.From(ctx).CountRefusal(err); errors.Is(err, access.ErrRevoked) {
		return errRevoked
	}
	if backend.Lasts(err) {
		return unavailable(true, false, err)
	}
	if code, ok := err.(v1.Error); ok {
		return etcdError(code)
	}
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	if errors.Is(err, watch.ErrNotServing) && requiresLeader(ctx) {
		return rpctypes.ErrGRPCNoLeader
	}
	return unavailable(true, false, err)
}

func requiresLeader(ctx context.Context) bool {
	return slices.Contains(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey), rpctypes.MetadataHasLeader)
}
