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
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpctls "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// The clients that lack some rights.
const limited, revoked = "limited", "revoked"

// credentials are directories that "keelhaul cert issue" made. Any may be empty.
type credentials struct{ full, limited, revoked string }

// loadTLS returns nil, for plain text, if dir is empty.
func loadTLS(dir string) *tls.Config {
	if dir == "" {
		return nil
	}
	return must(client.LoadTLS(filepath.Join(dir, "ca.crt"), filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key")))
}

// attempt asks one replica for a permitted or a forbidden key. It connects anew
// each time, so that it also meets replicas that have only just started.
func (r *recorder) attempt(name string, replica int, endpoint string, certificate *tls.Config) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	conn := must(grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(grpctls.NewTLS(certificate))))
	defer conn.Close()
	a := Attempt{Client: name, Replica: replica, Start: now(), Outcome: answered,
		Do: []string{"get", "put", "nested"}[rand.N(3)], Key: []string{permitted, forbidden}[rand.N(2)]}
	kv, put := pb.NewKVClient(conn), &pb.PutRequest{Key: []byte(a.Key)}
	var err error
	switch a.Do {
	case "get":
		_, err = kv.Range(ctx, &pb.RangeRequest{Key: put.Key})
	case "put":
		_, err = kv.Put(ctx, put)
	case "nested":
		inner := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
		_, err = kv.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: inner}}}})
	}
	if code := status.Code(err); code == codes.PermissionDenied || code == codes.Unauthenticated {
		a.Outcome = refused
	} else if err != nil {
		a.Outcome, a.Err = unknown, code.String()
	}
	r.write(Line{Attempt: &a})
}

func (v *verdict) rights() {
	check := v.check("rights", "a client gets what its certificate allows and nothing else, and a revoked client gets nothing")
	if len(v.Attempts) == 0 {
		return
	}
	counts := map[string]int{}
	for _, a := range v.Attempts {
		counts[fmt.Sprint(a.Client, "/", a.Outcome)]++
		if a.Outcome != unknown {
			allowed := a.Client == limited && a.Key == permitted
			check.that(allowed == (a.Outcome == answered), "%+v", *a)
		}
	}
	check.that(counts[limited+"/"+answered] > 0 && counts[limited+"/"+refused] > 0, "the limited client was not both answered and refused")
	v.remark("attempts without all rights: %v", counts)
}
