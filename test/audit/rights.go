package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"time"

	"github.com/keelhaul/keelhaul/client"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	limited, revoked     = "limited", "revoked"
	permitted, forbidden = "audit/permitted/", "audit/forbidden/"
	allowed, denied      = "allowed", "denied"
)

// credentials are directories that "keelhaul cert issue" made. Any may be empty.
type credentials struct{ full, limited, revoked string }

func loadTLS(dir string) (*tls.Config, error) {
	if dir == "" {
		return nil, nil
	}
	return client.LoadTLS(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key"))
}

// trespass keeps asking one replica for what a client may have and what it may not.
func (r *recorder) trespass(name string, replica int, endpoint string, secure *tls.Config) {
	r.every(250*time.Millisecond, time.Second, func(ctx context.Context) {
		// A new connection each time also meets replicas that have only just started.
		conn, err := dial(endpoint, secure)
		if err != nil {
			return
		}
		defer conn.Close()
		kv := pb.NewKVClient(conn)
		op := Op{Kind: "trespass", Client: name, Replica: replica, Call: r.now(), State: allowed,
			Key: []string{permitted, forbidden}[rand.N(2)], Value: []string{"get", "put", "nested"}[rand.N(3)]}
		put := &pb.PutRequest{Key: []byte(op.Key)}
		switch op.Value {
		case "get":
			_, err = kv.Range(ctx, &pb.RangeRequest{Key: put.Key})
		case "put":
			_, err = kv.Put(ctx, put)
		case "nested":
			inner := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
			_, err = kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}})
		}
		if code := status.Code(err); code == codes.PermissionDenied || code == codes.Unauthenticated {
			op.State = denied
		} else if err != nil {
			op.State, op.Error = unknown, code.String()
		}
		r.note(op)
	})
}

// rights checks that a client is never given what it may not have, nor denied what it may.
func (j *jury) rights() {
	counts := map[string]int{}
	for _, op := range j.only("trespass") {
		counts[op.Client+"/"+op.State]++
		if may := op.Client == limited && op.Key == permitted; op.State == allowed && !may || op.State == denied && may {
			j.miss("rights", "%v", op)
		}
	}
	if len(counts) > 0 {
		fmt.Fprintln(j.out, "rights:", counts)
		if counts[limited+"/"+allowed] == 0 || counts[limited+"/"+denied] == 0 {
			j.miss("rights", "the limited client was never both allowed and denied")
		}
	}
}
