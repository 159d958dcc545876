package etcdapi

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
)

// Package rpc's checksums end where it decodes and encodes, and ours begin where a request is wrapped. These
// make the two overlap for large messages, which goroutines serve. rpc/routine.go says how.

// relay is do for a call that is one request, and whose reply is made from the response alone.
func (s *Service) relay(ctx context.Context, request *v1.Request) (*v1.Response, error) {
	response, err := s.ask(ctx, request, access.CustodianOf(ctx))
	if err != nil {
		return nil, err
	}
	return response, etcdError(response.Error)
}

// Foresee returns the checksum that relay should come to, for the requests that have values. Both
// sums are of the same translation, so it does not matter how the client encoded the message.
func (*Service) Foresee(message any) checksum.Hash { return foresee(message) }

func foresee(message any) checksum.Hash {
	switch r := message.(type) {
	case *pb.PutRequest:
		return checksumIn(v1.WrapRequest(wholePut(r)))
	case *pb.TxnRequest:
		return checksumIn(v1.WrapRequest(wholeTxn(r)))
	}
	return checksum.Hash{}
}

func checksumIn(wrapped []byte) checksum.Hash {
	return checksum.Hash(wrapped[len(wrapped)-v1.ChecksumSize:])
}

// guardEvents has the events that are about to be sent verified again, once they have been encoded.
func guardEvents(ctx context.Context, r *watch.Response, first, end int) {
	size := 0
	for _, e := range r.Events[first:end] {
		if size += e.SizeVT(); size >= access.GuardedBytes {
			if custodian := access.CustodianOf(ctx); custodian != nil {
				custodian.CheckSource(ctx, func() bool { return r.Verify(first, end) == nil })
			}
			return
		}
	}
}
