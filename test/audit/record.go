package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	grpctls "google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
)

// Hot keys are contended. A cold key rests for minutes, so that its value
// comes back from a checkpoint and not from the log.
const (
	hotKeys, coldKeys = 32, 4096
	hot, cold         = "audit/hot/", "audit/cold/"
	refusal           = "there is no connection available"
)

type recorder struct {
	ctx   context.Context
	began time.Time
	conns []*grpc.ClientConn
	stock *clientv3.Client

	mu  sync.Mutex
	out *json.Encoder
	err error
}

// record runs every workload until ctx ends. The group must not have been audited before.
func record(ctx context.Context, path string, endpoints, pages []string, keys credentials) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	r := &recorder{ctx: ctx, began: time.Now(), out: json.NewEncoder(file)}
	secure, err := loadTLS(keys.full)
	if err != nil {
		return err
	}
	for _, endpoint := range endpoints {
		conn, err := dial(endpoint, secure)
		if err != nil {
			return err
		}
		defer conn.Close()
		r.conns = append(r.conns, conn)
	}
	if r.stock, err = clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: secure, Logger: zap.NewNop()}); err != nil {
		return err
	}
	defer r.stock.Close()

	var workers sync.WaitGroup
	seats := len(endpoints)
	for i := range seats {
		own, err := client.New(client.Config{Endpoints: endpoints, TLS: secure, Timeout: 10 * time.Second})
		if err != nil {
			return err
		}
		defer own.Close()
		name := strconv.Itoa(i + 1)
		workers.Go(func() { r.registers("pinned"+name, hot, hotKeys, func() int { return i + 1 }) })
		workers.Go(func() { r.registers("roaming"+name, hot, hotKeys, func() int { return rand.N(seats) + 1 }) })
		workers.Go(func() { r.counter("counter"+name, own) })
		workers.Go(func() { r.observe(i+1, pages[i]) })
		if i < 3 {
			workers.Go(func() { r.registers("stock"+name, hot, hotKeys, func() int { return 0 }) })
			workers.Go(func() { r.registers("cold"+name, cold, coldKeys, func() int { return rand.N(seats) + 1 }) })
			workers.Go(func() { r.leases("lease" + name) })
			workers.Go(func() { r.locks("lock"+name, own) })
		}
		if i == 0 {
			workers.Go(func() { r.resets(own) })
		}
	}
	for name, dir := range map[string]string{limited: keys.limited, revoked: keys.revoked} {
		if dir == "" {
			continue
		}
		stranger, err := loadTLS(dir)
		if err != nil {
			return err
		}
		for i, endpoint := range endpoints {
			workers.Go(func() { r.trespass(name, i+1, endpoint, stranger) })
		}
	}
	workers.Go(r.watch)
	workers.Go(r.hashes)
	workers.Wait()
	return r.err
}

// dial redials quickly, so that the times measured are the group's and not gRPC's.
func dial(endpoint string, secure *tls.Config) (*grpc.ClientConn, error) {
	transport := insecure.NewCredentials()
	if secure != nil {
		transport = grpctls.NewTLS(secure)
	}
	return grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(transport), grpc.WithConnectParams(grpc.ConnectParams{
		Backoff:           backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond},
		MinConnectTimeout: time.Second,
	}))
}

func (r *recorder) now() float64 {
	return float64(r.began.UnixMicro()+time.Since(r.began).Microseconds()) / 1e6
}

func (r *recorder) note(op Op) {
	if op.Return == 0 {
		op.Return = r.now()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err == nil {
		r.err = r.out.Encode(op)
	}
}

// every calls step, with a deadline and a rest after it, until the recording ends.
func (r *recorder) every(rest, deadline time.Duration, step func(context.Context)) {
	for r.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(r.ctx, deadline)
		step(ctx)
		cancel()
		time.Sleep(rest)
	}
}

func (r *recorder) registers(name, prefix string, keys int, choose func() int) {
	known := map[string]string{}
	n := 0
	r.every(15*time.Millisecond, time.Second, func(ctx context.Context) {
		n++
		op := Op{Kind: "get", Client: name, Replica: choose(), Key: prefix + strconv.Itoa(rand.N(keys))}
		if prefix == hot || known[op.Key] == "" {
			op.Kind = []string{"get", "put", "cas"}[rand.N(3)]
		}
		if op.writes() {
			op.Value = fmt.Sprint(name, "-", n)
		}
		if op.Kind == "cas" {
			op.Expect = known[op.Key]
		}
		kv := clientv3.RetryKVClient(r.stock)
		if op.Replica > 0 {
			kv = pb.NewKVClient(r.conns[op.Replica-1])
		}
		op.Call = r.now()
		err := send(ctx, kv, &op)
		switch {
		case err == nil:
			op.Outcome, known[op.Key] = answered, op.Found
			if op.wrote() {
				known[op.Key] = op.Value
			}
		case status.Convert(err).Message() == refusal:
			op.Outcome = refused
		default:
			op.Outcome, op.Error = unknown, status.Code(err).String()
		}
		r.note(op)
	})
}

// send makes every operation return the value that it met, so that the very
// next one on a key exposes a lost write.
func send(ctx context.Context, kv pb.KVClient, op *Op) error {
	get := &pb.RangeRequest{Key: []byte(op.Key), Serializable: rand.N(2) == 0}
	put := &pb.PutRequest{Key: get.Key, Value: []byte(op.Value), PrevKv: true}
	var header *pb.ResponseHeader
	var met []*mvccpb.KeyValue
	switch op.Kind {
	case "get":
		reply, err := kv.Range(ctx, get)
		if err != nil {
			return err
		}
		header, met = reply.Header, reply.Kvs
	case "put":
		reply, err := kv.Put(ctx, put)
		if err != nil {
			return err
		}
		header, met = reply.Header, append(met, reply.PrevKv)
	case "cas":
		reply, err := kv.Txn(ctx, &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: get.Key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(op.Expect)}}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
			Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}},
		})
		if err != nil {
			return err
		}
		header, op.Won = reply.Header, reply.Succeeded
		for _, result := range reply.Responses {
			met = append(result.GetResponseRange().GetKvs(), result.GetResponsePut().GetPrevKv())
		}
	}
	op.Epoch, op.Index = header.GetRaftTerm(), uint64(header.GetRevision())
	if len(met) > 0 {
		op.Found = string(met[0].GetValue())
	}
	return nil
}

func (r *recorder) counter(name string, own *client.Client) {
	r.every(15*time.Millisecond, 10*time.Second, func(ctx context.Context) {
		op := Op{Kind: "add", Client: name, Key: "audit/" + name, Call: r.now(), Outcome: answered}
		result, err := own.Add(ctx, op.Key, 1)
		op.Epoch, op.Index, op.Number = result.Stamp.Epoch, result.Stamp.Index, result.Counter
		if _, open := errors.AsType[*client.UnknownOutcomeError](err); open {
			op.Outcome, op.Error = unknown, err.Error()
		} else if err != nil {
			op.Outcome, op.Error = refused, err.Error()
		}
		r.note(op)
	})
}

// locks records each tenure, from its start to the last moment at which the lock said that it held.
func (r *recorder) locks(name string, own *client.Client) {
	r.every(10*time.Millisecond, 10*time.Second, func(ctx context.Context) {
		lock, err := own.Lock(ctx, "audit/lock", client.LockOptions{TTL: 3 * time.Second})
		if err != nil {
			return
		}
		op := Op{Kind: "lock", Client: name, Call: r.now(), Number: int64(lock.Token()), Epoch: own.Stamp().Epoch}
		for range 20 {
			if at := r.now(); lock.Err() == nil {
				op.Return = at
			}
			time.Sleep(20 * time.Millisecond)
		}
		if op.Return > 0 {
			r.note(op)
		}
		lock.Unlock(ctx) // If this fails, the TTL releases it.
	})
}

// leases records the time from asking for a lease until its key was seen to be gone.
func (r *recorder) leases(name string) {
	const ttl = 5
	n := 0
	r.every(time.Duration(rand.N(1000))*time.Millisecond, 2*time.Second, func(ctx context.Context) {
		n++
		op := Op{Kind: "lease", Client: name, Key: fmt.Sprint("audit/", name, "/", n), Number: ttl, Call: r.now()}
		lease, err := r.stock.Grant(ctx, ttl)
		if err != nil {
			return
		}
		if _, err = r.stock.Put(ctx, op.Key, "held", clientv3.WithLease(lease.ID)); err != nil {
			return
		}
		for r.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(r.ctx, 300*time.Millisecond)
			reply, err := r.stock.Get(ctx, op.Key)
			cancel()
			if err == nil && reply.Header.RaftTerm != lease.RaftTerm {
				return
			}
			if err == nil && (reply.Count == 0 || r.now()-op.Call > ttl+2*recovery) {
				r.note(op)
				return
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

// watch follows the hot keys. Each watch is a client of its own, and is resumed by clientv3 alone.
func (r *recorder) watch() {
	n := 0
	r.every(100*time.Millisecond, 24*time.Hour, func(ctx context.Context) {
		n++
		name := fmt.Sprint("watch", n)
		for reply := range r.stock.Watch(ctx, hot, clientv3.WithPrefix(), clientv3.WithPrevKV()) {
			for _, event := range reply.Events {
				r.note(Op{Kind: "event", Client: name, Call: r.now(), Epoch: reply.Header.GetRaftTerm(), Index: uint64(event.Kv.ModRevision),
					Key: string(event.Kv.Key), Value: string(event.Kv.Value), Found: string(event.PrevKv.GetValue())})
			}
			if err := reply.Err(); err != nil {
				r.note(Op{Kind: "event", Client: name, Call: r.now(), Error: err.Error()})
			}
		}
	})
}

// hashes asks every replica for the hash of one revision.
func (r *recorder) hashes() {
	r.every(200*time.Millisecond, 500*time.Millisecond, func(ctx context.Context) {
		call := r.now()
		newest, err := pb.NewKVClient(r.conns[rand.N(len(r.conns))]).Range(ctx, &pb.RangeRequest{Key: []byte(hot)})
		if err != nil {
			return
		}
		var all sync.WaitGroup
		for i, conn := range r.conns {
			all.Go(func() {
				reply, err := pb.NewMaintenanceClient(conn).HashKV(ctx, &pb.HashKVRequest{Revision: newest.Header.Revision})
				if err == nil {
					r.note(Op{Kind: "hash", Replica: i + 1, Call: call, Epoch: reply.Header.RaftTerm, Number: newest.Header.Revision, Value: fmt.Sprint(reply.Hash)})
				}
			})
		}
		all.Wait()
	})
}

// resets records what the group announces about each new epoch.
func (r *recorder) resets(own *client.Client) {
	seen := map[client.Stamp]bool{}
	r.every(500*time.Millisecond, 2*time.Second, func(ctx context.Context) {
		epochs, _, _ := own.Epochs(ctx)
		for _, epoch := range epochs {
			if seen[epoch.Opened] {
				continue
			}
			seen[epoch.Opened] = true
			op := Op{Kind: "reset", Call: r.now(), Epoch: epoch.Opened.Epoch, Index: epoch.Opened.Index, Number: int64(epoch.Previous.Index), State: "lossless"}
			if epoch.Complete {
				op.Restored = epoch.Restored.Index
			}
			if epoch.Lossy {
				op.State = "lossy"
			}
			for _, span := range epoch.LostKeys {
				for i := range coldKeys {
					for _, key := range []string{cold + strconv.Itoa(i), hot + strconv.Itoa(i)} {
						if span.Contains(key) {
							op.Lost = append(op.Lost, key)
						}
					}
				}
			}
			r.note(op)
		}
	})
}

func (r *recorder) observe(replica int, address string) {
	n := 0
	r.every(100*time.Millisecond, time.Second, func(ctx context.Context) {
		op := Op{Kind: "status", Replica: replica, Call: r.now(), State: "down"}
		var page struct {
			State, Leader, Digest string
			Epoch                 uint64
			Position              int64
		}
		if json.Unmarshal(fetch(ctx, address+"/status"), &page) == nil {
			op.State, op.Leader, op.Value, op.Epoch, op.Number = page.State, page.Leader, page.Digest, page.Epoch, page.Position
		}
		if r.ctx.Err() != nil {
			return
		}
		r.note(op)
		if n++; n%10 != 0 {
			return
		}
		op = Op{Kind: "memory", Replica: replica, Call: r.now()}
		wanted := map[string]*int64{"process_resident_memory_bytes": &op.Number, "keelhaul_state_bytes": &op.Bytes, `keelhaul_requests_total{outcome="answered"}`: &op.Requests}
		for line := range strings.SplitSeq(string(fetch(ctx, address+"/metrics")), "\n") {
			if name, text, _ := strings.Cut(line, " "); wanted[name] != nil {
				value, _ := strconv.ParseFloat(text, 64)
				*wanted[name] = int64(value)
			}
		}
		if op.Number > 0 {
			r.note(op)
		}
	})
}

// fetch returns a page, or nothing.
func fetch(ctx context.Context, page string) []byte {
	request, err := http.NewRequestWithContext(ctx, "GET", "http://"+page, nil)
	if err != nil {
		return nil
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil
	}
	defer reply.Body.Close()
	body, _ := io.ReadAll(reply.Body)
	return body
}
