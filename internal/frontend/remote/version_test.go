package remote

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestAReplicaTellsAGatewayOfAnotherReleaseNothingElse(t *testing.T) {
	for _, first := range []*pb.Upward{nil, {Sent: 1}, {Version: pb.LinkVersion + 1}} {
		story(t, 1, func(r *rig) {
			conn, err := grpc.NewClient("passthrough:///"+r.replicas[0].address, secured(nil), grpc.WithContextDialer(r.dial))
			r.must(err)
			defer conn.Close()
			stream, err := pb.NewGatewaysClient(conn).Link(r.ctx)
			if r.must(err); first != nil {
				r.must(stream.Send(first))
			}
			began := time.Now()
			if _, err := stream.Recv(); err == nil || !strings.Contains(err.Error(), "different releases") || time.Since(began) >= firstWord {
				t.Errorf("for %v, after %v: %v", first, time.Since(began), err)
			}
		})
	}
}

func TestAGatewayUsesNoReplicaOfAnotherRelease(t *testing.T) {
	for version, want := range map[uint32]error{0: errVersion, pb.LinkVersion: nil, pb.LinkVersion + 1: errVersion} {
		if err := new(carrier).vet(&link{standing: &pb.Standing{Version: version, Check: pb.SiteCheck("", 0)}}); err != want {
			t.Errorf("version %d: %v", version, err)
		}
	}
}
