package etcdapi

import (
	"cmp"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

// Clients turn features on by etcd's version, so we give the one that we match.
const (
	etcdVersion        = "3.7.4"
	etcdClusterVersion = "3.7.0"
)

// status is also the barrier for replies that need nothing but a header.
func (s *Service) status(ctx context.Context) (*v1.Response, error) {
	return s.do(ctx, &v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}})
}

func (s *Service) MemberList(ctx context.Context, _ *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	response, err := s.status(ctx)
	members := s.backend.Group().Members
	if members == nil {
		return nil, unavailable(true, false, backend.ErrNoMembers)
	}
	return shown(ctx, err, func() *pb.MemberListResponse {
		out := &pb.MemberListResponse{Header: s.header(response.Header)}
		for _, member := range members {
			out.Members = append(out.Members, &pb.Member{
				ID:         memberID(out.Header.ClusterId, member.Seat),
				IsLearner:  member.Standby,
				Name:       member.Name,
				PeerURLs:   []string{member.PeerURL},
				ClientURLs: []string{member.ClientURL},
			})
		}
		return out
	})
}

func (s *Service) Status(ctx context.Context, _ *pb.StatusRequest) (*pb.StatusResponse, error) {
	response, err := s.status(ctx)
	leader := s.backend.Group().Leader
	return shown(ctx, err, func() *pb.StatusResponse {
		return statusResponse(s.header(response.Header), response.GetStatus(), leader)
	})
}

func statusResponse(header *pb.ResponseHeader, state *v1.StatusResponse, leader int) *pb.StatusResponse {
	// No database of etcd's is empty, and etcdctl divides by its size.
	size := max(state.GetDataBytes()+state.GetHistoryBytes(), 1)
	out := &pb.StatusResponse{
		Header:           header,
		Version:          etcdVersion,
		StorageVersion:   etcdClusterVersion,
		DbSize:           size,
		DbSizeInUse:      size,
		DbSizeQuota:      state.GetQuotaBytes(),
		RaftTerm:         header.RaftTerm,
		RaftIndex:        uint64(header.Revision),
		RaftAppliedIndex: uint64(header.Revision),
		DowngradeInfo:    &pb.DowngradeInfo{},
	}
	if leader >= 0 {
		out.Leader = memberID(header.ClusterId, leader)
	}
	return out
}

func (s *Service) hash(ctx context.Context, r *pb.HashKVRequest) (*v1.Response, error) {
	return s.relay(ctx, func() *v1.Request {
		return &v1.Request{Op: &v1.Request_Hash{Hash: &v1.HashRequest{Revision: r.Revision}}}
	})
}

func (s *Service) HashKV(ctx context.Context, r *pb.HashKVRequest) (*pb.HashKVResponse, error) {
	response, err := s.hash(ctx, r)
	return shown(ctx, err, func() *pb.HashKVResponse {
		hash := response.GetHash()
		return &pb.HashKVResponse{
			Header:          s.header(response.Header),
			Hash:            hash.GetHash(),
			HashRevision:    hash.GetRevision(),
			CompactRevision: cmp.Or(hash.GetCompactRevision(), -1), // etcd's word for never
		}
	})
}

func (s *Service) Hash(ctx context.Context, _ *pb.HashRequest) (*pb.HashResponse, error) {
	response, err := s.hash(ctx, new(pb.HashKVRequest))
	return shown(ctx, err, func() *pb.HashResponse {
		return &pb.HashResponse{Header: s.header(response.Header), Hash: response.GetHash().GetHash()}
	})
}

// Alarm never has one to list or clear: corruption is repaired, and a full
// group takes writes again as soon as there is room.
func (s *Service) Alarm(ctx context.Context, r *pb.AlarmRequest) (*pb.AlarmResponse, error) {
	if r.Action == pb.AlarmRequest_ACTIVATE {
		return nil, status.Error(codes.Unimplemented, "keelhaul: alarms cannot be raised")
	}
	response, err := s.status(ctx)
	return shown(ctx, err, func() *pb.AlarmResponse { return &pb.AlarmResponse{Header: s.header(response.Header)} })
}

// Snapshot sends a backup for `keelhaul restore`. It ends as etcd's snapshots do,
// so that etcdctl saves it, but it is no database of etcd's.
//
// A backup is of the moment at which it ends, and its size is not known before. So the first header
// comes with the last page, and the bytes that remain are an estimate, which is zero only at the end.
func (s *Service) Snapshot(_ *pb.SnapshotRequest, stream pb.Maintenance_SnapshotServer) error {
	return s.snapshot(stream.Context(), stream.Send)
}

func (s *Service) snapshot(ctx context.Context, send func(*pb.SnapshotResponse) error) error {
	// A page is in memory several times over on its way into the file.
	const pageCopiesBytes = 3 << 20
	caller := access.From(ctx)
	if !caller.Reserve(pageCopiesBytes) {
		return status.Error(codes.Unavailable, "keelhaul: too many large replies at once")
	}
	defer caller.Hold(-pageCopiesBytes)
	ask := func(ctx context.Context, request *v1.Request) (*v1.Response, error) {
		response, err := s.do(ctx, request)
		for tries := 0; status.Code(err) == codes.Unavailable && tries < 400; tries++ { // which outlasts the slices of the largest deletion
			time.Sleep(50 * time.Millisecond)
			response, err = s.do(ctx, request)
		}
		return response, err
	}
	state, err := ask(ctx, &v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}})
	if err != nil {
		return err
	}
	out := &blobs{service: s, send: send, expected: state.GetStatus().GetDataBytes()}
	group, _ := s.ids()
	_, ending, err := backup.WriteBody(out, backup.Of(group, backup.Take(ctx, func(ctx context.Context, request *v1.Request) (*v1.Response, error) {
		response, err := ask(ctx, request)
		if err == nil && response.GetBackup().GetPage().GetSummary() != nil {
			err = out.moment.raise(response.Header)
		}
		return response, err
	})))
	if err != nil {
		return err
	}
	if err = out.sendBlob(ending, 0); err == nil {
		_ = backup.Report(ctx, s.do) // the client has its backup all the same
	}
	return err
}

// blobs keeps each message well within what any client takes.
type blobs struct {
	service *Service
	send    func(*pb.SnapshotResponse) error
	// expected is about how many bytes are still to be written.
	expected int64
	// moment has the header of the last page, once that has been read.
	moment highWater
}

func (b *blobs) Write(data []byte) (int, error) {
	for blob := range slices.Chunk(data, 256<<10) {
		b.expected = max(b.expected-int64(len(blob)), 0)
		if err := b.sendBlob(blob, uint64(b.expected)+sha256.Size); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func (b *blobs) sendBlob(blob []byte, remaining uint64) error {
	if !b.moment.sound() {
		return errStreamDamaged
	}
	response := &pb.SnapshotResponse{Blob: blob, RemainingBytes: remaining, Version: etcdClusterVersion}
	if b.moment.header != nil {
		response.Header = b.service.header(b.moment.header)
	}
	return b.send(response)
}

// Defragment has nothing to do.
func (s *Service) Defragment(ctx context.Context, _ *pb.DefragmentRequest) (*pb.DefragmentResponse, error) {
	if err := access.From(ctx).MayAll(); err != nil {
		return nil, streamError(ctx, err)
	}
	response, err := s.status(ctx)
	return shown(ctx, err, func() *pb.DefragmentResponse { return &pb.DefragmentResponse{Header: s.header(response.Header)} })
}
