package inject

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// overflowSeal is overflow for a replica that runs, and whose data is whole: it is
// shown that the group once sealed an index near 2^64, far beyond its log.
func overflowSeal(j *job) error {
	security, err := j.ClientCredentials()
	if err != nil {
		return err
	}
	connection, err := grpc.NewClient(j.Replicas[j.Seat].Client, grpc.WithTransportCredentials(security))
	if err != nil {
		return err
	}
	defer connection.Close()
	at := time.Unix(j.At, 0)
	ctx, cancel := context.WithTimeout(context.Background(), max(time.Until(at), 0)+5*time.Second)
	defer cancel()
	service := pb.NewKeelhaulClient(connection)

	seal, err := latestSeal(ctx, service)
	if err != nil {
		return fmt.Errorf("%w: it gives no seal: %w", ErrNoTarget, err)
	}
	seal.Position, seal.Index = seal.Position+1<<40, j.nearMaximum()
	for seat := range j.Replicas {
		j.signer(seat).Confirm(&seal)
	}
	j.say("it is shown a seal on index %d of epoch %d", seal.Index, seal.Epoch)
	time.Sleep(time.Until(at))
	_, err = service.Present(ctx, &pb.PresentRequest{Seal: protocol.Encode(nil, &seal)})
	return err
}

func latestSeal(ctx context.Context, service pb.KeelhaulClient) (seal protocol.Seal, err error) {
	stream, err := service.Stream(ctx)
	if err != nil {
		return seal, err
	}
	read := pb.WrapRequest(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte("any")}}})
	if err := stream.Send(&pb.Calls{Calls: []*pb.Call{{Id: 1, Wrapped: read}}}); err != nil {
		return seal, err
	}
	replies, err := stream.Recv()
	if err != nil {
		return seal, err
	}
	return seal, protocol.Decode(replies.Seal, &seal)
}
