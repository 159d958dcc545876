package etcdapi

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/rpc"
	"github.com/keelhaul/keelhaul/internal/frontend/watch"
	"github.com/keelhaul/keelhaul/internal/frontend/watchcall"
)

// A quickWatch is the [watchcall.Dialect] of etcd's gRPC. A test holds its encoding to watchResponse.
type quickWatch struct {
	service *Service
	header  watchHeader
	// demanding is set until the first request, if the client requires a leader.
	demanding bool
}

func (s *Service) openWatch(call *rpc.Call) rpc.Handler {
	return watchcall.Open(call, s.broker, &quickWatch{service: s, demanding: requiresLeader(call.Context())})
}

func (q *quickWatch) Serve(watches *watch.Stream, decode func(any) error) error {
	if q.demanding {
		q.demanding = false
		watches.LeaveInAnyOutage()
	}
	request := new(pb.WatchRequest)
	if err := decode(request); err != nil {
		return err
	}
	return serveWatchRequest(request, watches)
}

func (*quickWatch) Arrange(responses []watch.Response) { sortEvents(responses) }

func (*quickWatch) Status(ctx context.Context, cause error) error { return streamError(ctx, cause) }

func (q *quickWatch) Append(buffer []byte, r *watch.Response, first int) (message []byte, end int, intact func() bool, _ error) {
	if first == 0 {
		q.header = q.header.next(r)
	}
	end, err := fragmentOf(r, first)
	if err != nil {
		return nil, 0, nil, err
	}
	message = q.appendResponse(buffer, r, first, end)
	return message, end, func() bool { // The second copy is the one that leaves.
		return bytes.Equal(q.appendResponse(message[:len(buffer)], r, first, end), message) && r.Verify(first, end) == nil && q.header.sound()
	}, nil
}

// These are the numbers of fields in WatchResponse.
const watchIDField, createdField, canceledField, compactedField, reasonField, fragmentField, eventsField = 2, 3, 4, 5, 6, 7, 11

func (q *quickWatch) appendResponse(buffer []byte, r *watch.Response, first, end int) []byte {
	cluster, member := q.service.ids()
	buffer = appendHeader(buffer, cluster, member, uint64(q.header.revision), q.header.epoch)
	buffer = appendNumber(buffer, watchIDField, uint64(r.ID))
	buffer = appendNumber(buffer, createdField, protowire.EncodeBool(saysCreated(r)))
	buffer = appendNumber(buffer, canceledField, protowire.EncodeBool(saysCanceled(r)))
	buffer = appendNumber(buffer, compactedField, uint64(r.CompactRevision))
	buffer = appendBytes(buffer, reasonField, []byte(cancelReason(r.Reason)))
	buffer = appendNumber(buffer, fragmentField, protowire.EncodeBool(end < len(r.Events)))
	total := 0
	for _, e := range r.Events[first:end] {
		total += 1 + protowire.SizeBytes(e.SizeVT())
	}
	buffer = slices.Grow(buffer, total)
	for _, e := range r.Events[first:end] {
		buffer = appendEvent(buffer, e)
	}
	return buffer
}

// appendEvent encodes only the fields that an event's checksum covers.
func appendEvent(buffer []byte, e *v1.Event) []byte {
	pairs, sizes := [...]*v1.KeyValue{e.Kv, e.PrevKv}, [2]int{}
	size := sizeOfNumber(uint64(e.Type))
	for i, pair := range pairs {
		if pair != nil {
			sizes[i] = sizeOfBytes(pair.Key) + sizeOfNumber(uint64(pair.CreateRevision)) + sizeOfNumber(uint64(pair.ModRevision)) +
				sizeOfNumber(uint64(pair.Version)) + sizeOfBytes(pair.Value) + sizeOfNumber(uint64(pair.Lease))
			size += 1 + protowire.SizeBytes(sizes[i])
		}
	}
	buffer = appendNumber(appendLength(buffer, eventsField, size), 1, uint64(e.Type))
	for i, pair := range pairs {
		if pair != nil {
			buffer = appendBytes(appendLength(buffer, 2+i, sizes[i]), 1, pair.Key)
			buffer = appendNumber(appendNumber(appendNumber(buffer, 2, uint64(pair.CreateRevision)), 3, uint64(pair.ModRevision)), 4, uint64(pair.Version))
			buffer = appendNumber(appendBytes(buffer, 5, pair.Value), 6, uint64(pair.Lease))
		}
	}
	return buffer
}

func appendBytes(buffer []byte, field int, text []byte) []byte {
	if len(text) == 0 {
		return buffer
	}
	return append(appendLength(buffer, field, len(text)), text...)
}

func sizeOfNumber(number uint64) int {
	if number == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(number)
}

func sizeOfBytes(text []byte) int { return sizeOfNumber(uint64(len(text))) + len(text) }
