package main

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// TestLateLeaseAcrossOutages makes up the record of one lease, with five outages of a second in its life.
func TestLateLeaseAcrossOutages(t *testing.T) {
	for _, test := range []struct {
		name    string
		silent  int  // replicas of nine, in each outage
		service Time // in all
		broken  bool
	}{
		{"on time across restarts", 9, 3900_000, false},
		{"late across restarts", 9, 5600_000, true},
		{"stalled while a majority is up", 4, 3900_000, true},
	} {
		v := &verdict{Record: &Record{Summary: Summary{Replicas: 9}}}
		v.Calls = []*Call{{Kind: "grant", Arg: 1, Outcome: answered, Number: leaseTTL, Stamp: Stamp{1, 1}}}
		var at Time
		for range 5 {
			for replica := 1; replica <= test.silent; replica++ {
				v.Statuses = append(v.Statuses, &Status{Replica: replica, Seen: at + second/10}, &Status{Replica: replica, Seen: at + second/2, State: "electing"})
			}
			at += second
			v.written = append(v.written, at)
			for range 10 {
				at += test.service / 50
				v.written = append(v.written, at)
			}
		}
		key := leased + "1/x"
		v.Changes = []*Change{{Seen: at, Stamp: Stamp{1, 2}, Events: []Event{{KV{Key: key}, KV{Key: key, Version: 1, Lease: 1}}}}}
		v.ledger, v.known = newLedger(v.Record), v.Changes
		v.leaseTimes()
		if broken := v.checks[0].broken; len(broken) > 0 != test.broken {
			t.Errorf("%s: broken by %q", test.name, broken)
		}
	}
}

// revoker fails its first revocation or renewal with an error, and then finds no lease.
type revoker struct {
	pb.UnimplementedLeaseServer
	first  error
	called atomic.Bool
}

func (r *revoker) LeaseRevoke(context.Context, *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	if !r.called.Swap(true) {
		return nil, r.first
	}
	return nil, rpctypes.ErrGRPCLeaseNotFound
}

func (r *revoker) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	if r.first != nil && !r.called.Swap(true) {
		return r.first
	}
	return stream.Send(&pb.LeaseKeepAliveResponse{ID: 1})
}

func TestHiddenRenewalsAreNoted(t *testing.T) {
	for first, want := range map[error]bool{status.Error(codes.Unavailable, "the connection broke"): true, nil: false} {
		listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
		pb.RegisterLeaseServer(server, &revoker{first: first})
		go server.Serve(listener)
		d, c := etcdDoor("etcd", 1, nil, listener.Addr().String()), &Call{Kind: "renew"}
		_, err := d.etcd.KeepAliveOnce(context.WithValue(t.Context(), doubtKey{}, &c.Doubted), 1)
		if c.Outcome = d.outcome(err); c.Outcome != refused || c.renewedUnseen() != want {
			t.Errorf("after %v: got %v, and doubted is %t", first, err, c.Doubted)
		}
		d.etcd.Close()
		server.Stop()
	}
}

func TestHiddenAttemptsAreNoted(t *testing.T) {
	for first, want := range map[error]bool{
		rpctypes.ErrGRPCTimeout:       true,
		rpctypes.ErrGRPCLeaseNotFound: false,
		status.Error(codes.Unavailable, "there is no connection available"): false,
	} {
		listener, server := must(net.Listen("tcp", "127.0.0.1:0")), grpc.NewServer()
		pb.RegisterLeaseServer(server, &revoker{first: first})
		go server.Serve(listener)
		d, doubted := etcdDoor("etcd", 1, nil, listener.Addr().String()), false
		_, err := d.etcd.Revoke(context.WithValue(t.Context(), doubtKey{}, &doubted), 1)
		if d.outcome(err) != refused || doubted != want {
			t.Errorf("after %v: got %v, and doubted is %t", first, err, doubted)
		}
		d.etcd.Close()
		server.Stop()
	}
}
