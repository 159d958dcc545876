package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/client"
)

// A door is one way into the group: etcd's client, the JSON gateway, Keelhaul's client, or a plain door.
type door struct {
	name    string
	replica int
	plain   bool
	// send fills in the reply to a call on keys.
	send func(context.Context, *Call) error
	// watch delivers changes after a stamp until it fails. If history is gone, it says where it now begins.
	watch func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) (compacted int64)

	etcd *clientv3.Client
	own  *client.Client
}

// outcome sorts errors as docs/ETCD.md and the client's documentation do.
func (d *door) outcome(err error) string {
	if err == nil {
		return answered
	}
	if _, is := errors.AsType[refusal](err); is {
		return refused
	}
	if d.own != nil {
		if _, is := errors.AsType[*client.UnknownOutcomeError](err); is {
			return unknown
		}
		return refused
	}
	return etcdOutcome(err)
}

func etcdOutcome(err error) string {
	for _, text := range []string{"there is no connection available", "too many requests", "mvcc: ", "lease not found"} {
		if strings.Contains(err.Error(), text) {
			return refused
		}
	}
	return unknown
}

// doubtKey is the context key of a *bool, which noteDoubt sets.
type doubtKey struct{}

// noteDoubt sees each attempt of a call. clientv3 repeats a revocation whose outcome is unknown, and
// returns only the last reply: "lease not found", if an earlier attempt took effect.
func noteDoubt(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return noted(ctx, invoke(ctx, method, request, reply, conn, options...))
}

// noteDoubtInStream does the same for a renewal. KeepAliveOnce repeats it on a new stream, and by then
// the lease that the first attempt renewed may have run out again.
func noteDoubtInStream(ctx context.Context, kind *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, kind, conn, method, options...)
	if err != nil {
		return nil, err
	}
	return notedStream{stream}, nil
}

type notedStream struct{ grpc.ClientStream }

func (s notedStream) RecvMsg(reply any) error {
	err := s.ClientStream.RecvMsg(reply)
	return noted(s.Context(), err)
}

func noted(ctx context.Context, err error) error {
	if doubted, ok := ctx.Value(doubtKey{}).(*bool); ok && err != nil && etcdOutcome(err) == unknown {
		*doubted = true
	}
	return err
}

func etcdDoor(name string, replica int, secure *tls.Config, endpoints ...string) *door {
	// gRPC's own waits between connections grow to minutes, which would be blamed on the replica.
	retry := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, MaxDelay: 300 * time.Millisecond}
	c := must(clientv3.New(clientv3.Config{
		Endpoints: endpoints, TLS: secure, Logger: zap.NewNop(), DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 3 * time.Second,
		DialOptions: []grpc.DialOption{
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 2 * time.Second}),
			grpc.WithChainUnaryInterceptor(noteDoubt),
			grpc.WithChainStreamInterceptor(noteDoubtInStream),
		},
	}))
	invoke := func(ctx context.Context, method string, request, reply proto.Message) (err error) {
		kv, options := clientv3.RetryKVClient(c), []grpc.CallOption{grpc.WaitForReady(true), grpc.MaxCallRecvMsgSize(64 << 20)}
		var got proto.Message
		switch request := request.(type) {
		case *pb.RangeRequest:
			got, err = kv.Range(ctx, request, options...)
		case *pb.PutRequest:
			got, err = kv.Put(ctx, request, options...)
		case *pb.DeleteRangeRequest:
			got, err = kv.DeleteRange(ctx, request, options...)
		case *pb.TxnRequest:
			got, err = kv.Txn(ctx, request, options...)
		}
		proto.Merge(reply, got)
		return err
	}
	watch := func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) int64 {
		for r := range c.Watch(ctx, watched, clientv3.WithPrefix(), clientv3.WithRev(after.Index+1),
			clientv3.WithPrevKV(), clientv3.WithProgressNotify(), clientv3.WithFragment()) {
			if r.Err() != nil {
				return r.CompactRevision
			}
			deliverEtcd(stampOf(r.Header), r.Events, deliver)
		}
		return 0
	}
	return &door{name: name, replica: replica, send: invoker(invoke).send, watch: watch, etcd: c}
}

// gateway is a replica's JSON gateway.
type gateway struct {
	url string
	web *http.Client
}

func newGateway(endpoint string, secure *tls.Config) *gateway {
	if secure == nil {
		return &gateway{"http://" + endpoint, http.DefaultClient}
	}
	return &gateway{"https://" + endpoint, &http.Client{Transport: &http.Transport{TLSClientConfig: secure}}}
}

func (g *gateway) post(ctx context.Context, path string, body []byte) (io.ReadCloser, error) {
	request := must(http.NewRequestWithContext(ctx, "POST", g.url+"/v3/"+path, bytes.NewReader(body)))
	response, err := g.web.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return nil, errors.New(string(text))
	}
	return response.Body, nil
}

func (g *gateway) ask(ctx context.Context, path string, body []byte) ([]byte, error) {
	reply, err := g.post(ctx, path, body)
	if err != nil {
		return nil, err
	}
	defer reply.Close()
	return io.ReadAll(reply)
}

func jsonDoor(replica int, g *gateway) *door {
	invoke := func(ctx context.Context, method string, request, reply proto.Message) error {
		text, err := g.ask(ctx, "kv/"+method, must(protojson.Marshal(request)))
		if err != nil {
			return err
		}
		return protojson.Unmarshal(text, reply)
	}
	watch := func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) int64 {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// Progress is due every 5 s, and HTTP/1.1 has no other way to tell that the replica is gone.
		silence := time.AfterFunc(15*time.Second, cancel)
		body, err := g.post(ctx, "watch", fmt.Appendf(nil, `{"create_request":%s}`, must(protojson.Marshal(&pb.WatchCreateRequest{
			Key: []byte(watched), RangeEnd: []byte(prefix(watched).End), StartRevision: after.Index + 1, PrevKv: true, ProgressNotify: true}))))
		if err != nil {
			return 0
		}
		defer body.Close()
		for lines := json.NewDecoder(body); ; silence.Reset(15 * time.Second) {
			var line struct{ Result json.RawMessage }
			var r pb.WatchResponse
			if lines.Decode(&line) != nil || protojson.Unmarshal(line.Result, &r) != nil || r.Canceled || r.CompactRevision != 0 {
				return r.CompactRevision
			}
			if !r.Created {
				deliverEtcd(stampOf(r.Header), r.Events, deliver)
			}
		}
	}
	return &door{name: fmt.Sprint("json-r", replica), replica: replica, send: invoker(invoke).send, watch: watch}
}

// invoker makes one call of etcd's KV service.
type invoker func(ctx context.Context, method string, request, reply proto.Message) error

func (invoke invoker) send(ctx context.Context, c *Call) error {
	request, reply := &pb.TxnRequest{Success: etcdOps(c.Then), Failure: etcdOps(c.Else)}, &pb.TxnResponse{}
	if g := c.If; g != nil {
		compare := &pb.Compare{Key: []byte(g.Key), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{}}
		if g.Below != 0 {
			compare = &pb.Compare{Key: []byte(g.Key), RangeEnd: []byte(g.End), Target: pb.Compare_MOD, Result: pb.Compare_LESS,
				TargetUnion: &pb.Compare_ModRevision{ModRevision: g.Below}}
		}
		if g.At != 0 {
			compare = &pb.Compare{Key: []byte(g.Key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: g.At}}
		}
		if g.Value != "" {
			compare = &pb.Compare{Key: []byte(g.Key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(g.Value)}}
		}
		request.Compare = []*pb.Compare{compare}
	}
	var err error
	get, put, del := &pb.RangeResponse{}, &pb.PutResponse{}, &pb.DeleteRangeResponse{}
	switch first := request.Success[0]; {
	case c.If != nil || len(c.Then) > 1:
		err = invoke(ctx, "txn", request, reply)
		c.Stamp, c.Failed = stampOf(reply.Header), err == nil && !reply.Succeeded
		for i, r := range reply.Responses {
			c.Results = append(c.Results, etcdResult(c.ran()[min(i, len(c.ran())-1)], r.GetResponseRange(), r.GetResponsePut(), r.GetResponseDeleteRange()))
		}
		return err
	case first.GetRequestPut() != nil:
		err = invoke(ctx, "put", first.GetRequestPut(), put)
		c.Stamp = stampOf(put.Header)
	case first.GetRequestDeleteRange() != nil:
		err = invoke(ctx, "deleterange", first.GetRequestDeleteRange(), del)
		c.Stamp = stampOf(del.Header)
	default:
		err = invoke(ctx, "range", first.GetRequestRange(), get)
		c.Stamp = stampOf(get.Header)
	}
	if err == nil {
		c.Results = []Result{etcdResult(c.Then[0], get, put, del)}
	}
	return err
}

func etcdOps(ops []Op) (out []*pb.RequestOp) {
	for _, op := range ops {
		key, end, r := []byte(op.Key), []byte(op.End), &pb.RequestOp{}
		switch op.Do {
		case "put":
			r.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: op.whole, Lease: op.Lease, PrevKv: true}}
		case "delete":
			r.Request = &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end, PrevKv: true}}
		default:
			// Serializable reads are promised to be linearizable too, so ask for the weaker kind.
			get := &pb.RangeRequest{Key: key, RangeEnd: end, Revision: op.At, Limit: op.Limit, CountOnly: op.Do == "count", Serializable: op.End == ""}
			if op.Descending {
				get.SortOrder = pb.RangeRequest_DESCEND
			}
			r.Request = &pb.RequestOp_RequestRange{RequestRange: get}
		}
		out = append(out, r)
	}
	return out
}

func etcdResult(op Op, get *pb.RangeResponse, put *pb.PutResponse, del *pb.DeleteRangeResponse) Result {
	if op.Do == "count" {
		return Result{Count: get.GetCount()}
	}
	r := Result{More: get.GetMore(), Count: del.GetDeleted()}
	for _, kv := range append(append(get.GetKvs(), del.GetPrevKvs()...), put.GetPrevKv()) {
		if kv != nil {
			r.KVs = append(r.KVs, etcdKV(kv))
		}
	}
	return r
}

func stampOf(h *pb.ResponseHeader) Stamp { return Stamp{int64(h.GetRaftTerm()), h.GetRevision()} }

func etcdKV(kv *mvccpb.KeyValue) KV {
	return KV{string(kv.GetKey()), abridge(kv.GetValue()), kv.GetCreateRevision(), kv.GetModRevision(), kv.GetVersion(), kv.GetLease()}
}

// deliverEtcd splits a watch's response into revisions.
func deliverEtcd(header Stamp, events []*mvccpb.Event, deliver func(Stamp, []Event)) {
	if len(events) == 0 {
		deliver(header, nil)
	}
	var batch []Event
	for i, e := range events {
		batch = append(batch, Event{etcdKV(e.Kv), etcdKV(e.PrevKv)})
		if index := e.Kv.GetModRevision(); i+1 == len(events) || events[i+1].Kv.GetModRevision() != index {
			deliver(Stamp{header.Epoch, index}, batch)
			batch = nil
		}
	}
}

func ownDoor(name string, secure *tls.Config, endpoints ...string) *door {
	own := must(client.New(client.Config{Endpoints: endpoints, TLS: secure}))
	send := func(ctx context.Context, c *Call) error {
		op, plain := client.Txn(ownOps(c.Then)...), c.If == nil && len(c.Then) == 1
		if plain {
			op = ownOps(c.Then)[0]
		} else if g := c.If; g != nil {
			guard := client.Exists(g.Key)
			if g.Below != 0 {
				guard = client.Modified(ownSpan(g.Span), client.Less, uint64(g.Below))
			}
			if g.At != 0 {
				guard = client.Modified(ownSpan(g.Span), client.Equal, uint64(g.At))
			}
			op = client.If(guard).Then(ownOps(c.Then)...).Else(ownOps(c.Else)...)
		}
		if c.Kind == "produce" {
			op = op.Once(c.firstKey(), uint64(c.Arg))
		}
		reply, err := own.Do(ctx, op)
		if err != nil {
			return err
		}
		c.Stamp, c.First, c.Failed = ownStamp(reply.Stamp), int64(reply.First.Index), !plain && !reply.Succeeded
		if plain {
			reply.Results = []client.Result{reply}
		}
		for i, r := range reply.Results {
			result := Result{More: r.More}
			if do := c.ran()[min(i, len(c.ran())-1)].Do; do != "get" && do != "put" {
				result.Count = r.Count + r.Counter
			}
			for _, e := range r.Entries {
				result.KVs = append(result.KVs, ownKV(&e))
			}
			c.Results = append(c.Results, result)
		}
		return nil
	}
	watch := func(ctx context.Context, after Stamp, deliver func(Stamp, []Event)) int64 {
		for change, err := range own.Watch(ctx, client.Prefix(watched), client.Stamp{Epoch: uint64(after.Epoch), Index: uint64(after.Index)}) {
			if err != nil {
				break
			}
			var events []Event
			for _, e := range change.Events {
				events = append(events, Event{ownKV(&e.Entry), ownKV(e.Previous)})
			}
			deliver(ownStamp(change.Stamp), events)
		}
		return -1 // it resumes by itself, so any error means that history is gone
	}
	return &door{name: name, send: send, watch: watch, own: own}
}

func ownOps(ops []Op) (out []client.Op) {
	for _, op := range ops {
		span := ownSpan(op.Span)
		o := client.List(span).At(uint64(op.At)).Limit(int(op.Limit))
		switch {
		case op.Do == "put":
			o = client.Put(op.Key, op.whole).WithLease(client.LeaseID(op.Lease)).WithPrevious()
		case op.Do == "delete":
			o = client.DeleteAll(span).WithPrevious()
		case op.Do == "add":
			o = client.Add(op.Key, 1)
		case op.Do == "count":
			o = client.Count(span).At(uint64(op.At))
		case op.Descending:
			o = o.Descending()
		}
		out = append(out, o)
	}
	return out
}

func ownSpan(s Span) client.Span {
	if s.End == "" {
		return client.Key(s.Key)
	}
	return client.Range(s.Key, s.End)
}

func ownStamp(s client.Stamp) Stamp { return Stamp{int64(s.Epoch), int64(s.Index)} }

func ownKV(e *client.Entry) KV {
	if e == nil {
		return KV{}
	}
	return KV{e.Key, abridge(e.Value), int64(e.Created), int64(e.Modified), e.Version, int64(e.Lease)}
}
