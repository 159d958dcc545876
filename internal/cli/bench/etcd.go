package bench

import (
	"context"
	"crypto/tls"
	"errors"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// etcdDriver speaks the etcd v3 API with the requests that etcd's own client would send.
type etcdDriver struct{ *pool }

func dialEtcd(c config, groups map[string][]string, secure []*tls.Config) (_ map[string]driver, hangUp func(), _ error) {
	drivers := map[string]driver{}
	hangUp = func() {
		for _, d := range drivers {
			d.(etcdDriver).close()
		}
	}
	for prefix, endpoints := range groups {
		p, err := newPool(c, endpoints, secure)
		if err != nil {
			hangUp()
			return nil, nil, err
		}
		drivers[prefix] = etcdDriver{p}
	}
	return drivers, hangUp, nil
}

func invoke[Reply any](ctx context.Context, d etcdDriver, controller int, method string, request proto.Message) (*Reply, bool, error) {
	return call(ctx, d.pool, controller, unary[Reply](method, request))
}

func unary[Reply any](method string, request proto.Message) func(context.Context, *connection) (*Reply, error) {
	return func(ctx context.Context, c *connection) (*Reply, error) {
		reply := new(Reply)
		return reply, c.ask(ctx, method, request, any(reply).(proto.Message))
	}
}

func etcdStamp(header *pb.ResponseHeader) stamp {
	return stamp{header.GetRaftTerm(), header.GetRevision()}
}

func etcdRecord(kv *mvccpb.KeyValue) record {
	return record{kv.GetKey(), kv.GetValue(), kv.GetModRevision(), kv.GetVersion()}
}

func onlyRecord(reply *pb.RangeResponse) (record, error) {
	switch kvs := reply.GetKvs(); len(kvs) {
	case 0:
		return record{}, nil
	case 1:
		return etcdRecord(kvs[0]), nil
	default:
		return record{}, wrong("a read of one key returned %d", len(kvs))
	}
}

func putOp(key, value []byte, lease int64) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value, Lease: lease}}}
}

func (d etcdDriver) Get(ctx context.Context, controller int, key []byte) (answer, error) {
	reply, repeated, err := invoke[pb.RangeResponse](ctx, d, controller, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key})
	if err != nil {
		return answer{}, err
	}
	got, err := onlyRecord(reply)
	return answer{stamp: etcdStamp(reply.Header), record: got, repeated: repeated}, err
}

func (d etcdDriver) Scan(ctx context.Context, start, end []byte) (stamp, []record, error) {
	reply, _, err := invoke[pb.RangeResponse](ctx, d, 0, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: start, RangeEnd: end})
	var records []record
	for _, kv := range reply.GetKvs() {
		records = append(records, etcdRecord(kv))
	}
	return etcdStamp(reply.GetHeader()), records, err
}

func (d etcdDriver) Put(ctx context.Context, controller int, key, value []byte, lease int64) (answer, error) {
	send := invoke[pb.PutResponse]
	if lease != 0 {
		send = invokeInOwnName[pb.PutResponse]
	}
	reply, repeated, err := send(ctx, d, controller, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, Value: value, Lease: lease})
	return answer{stamp: etcdStamp(reply.GetHeader()), applied: true, repeated: repeated}, err
}

// PutAll sends one copy only: large writes are slow, and each copy would stay in the history.
func (d etcdDriver) PutAll(ctx context.Context, controller int, records []record) error {
	request := &pb.TxnRequest{}
	for _, r := range records {
		request.Success = append(request.Success, putOp(r.key, r.value, 0))
	}
	home := int(d.homes[controller].Load())
	err := d.connections[home].Invoke(ctx, pb.KV_Txn_FullMethodName, request, new(pb.TxnResponse))
	if err != nil {
		d.homes[controller].Store(int32(d.other(home)))
	}
	return err
}

func (d etcdDriver) Swap(ctx context.Context, controller int, key, value []byte, since int64) (answer, error) {
	return d.putIf(ctx, controller, value, 0, unchangedSince(key, since))
}

func unchangedSince(key []byte, index int64) *pb.Compare {
	return &pb.Compare{Key: key, Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: index + 1}}
}

func (d etcdDriver) Add(ctx context.Context, controller int, key []byte, expected int64) (answer, error) {
	unchanged := &pb.Compare{Key: key, Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: strconv.AppendInt(nil, expected, 10)}}
	if expected == 0 {
		unchanged = &pb.Compare{Key: key, Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{}}
	}
	got, err := d.putIf(ctx, controller, strconv.AppendInt(nil, expected+1, 10), 0, unchanged)
	if got.total = expected + 1; err == nil && !got.applied {
		got.total, err = parseTotal(got.record)
	}
	return got, err
}

func (d etcdDriver) putIf(ctx context.Context, controller int, value []byte, lease int64, condition *pb.Compare) (answer, error) {
	reply, repeated, err := invoke[pb.TxnResponse](ctx, d, controller, pb.KV_Txn_FullMethodName, &pb.TxnRequest{
		Compare: []*pb.Compare{condition},
		Success: []*pb.RequestOp{putOp(condition.Key, value, lease)},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: condition.Key}}}},
	})
	if err != nil {
		return answer{}, err
	}
	if len(reply.Responses) != 1 {
		return answer{}, wrong("a transaction of one step on %s returned %d", condition.Key, len(reply.Responses))
	}
	got, err := onlyRecord(reply.Responses[0].GetResponseRange())
	return answer{stamp: etcdStamp(reply.Header), record: got, applied: reply.Succeeded, repeated: repeated}, err
}

func (d etcdDriver) Grant(ctx context.Context, controller int, seconds int64) (int64, error) {
	_, lease, err := d.grant(ctx, controller, seconds)
	return lease, err
}

func (d etcdDriver) grant(ctx context.Context, controller int, seconds int64) (_ stamp, lease int64, _ error) {
	reply, _, err := invokeInOwnName[pb.LeaseGrantResponse](ctx, d, controller, pb.Lease_LeaseGrant_FullMethodName, &pb.LeaseGrantRequest{TTL: seconds})
	return etcdStamp(reply.GetHeader()), reply.GetID(), err
}

// attach puts a key on a lease, unless it has changed after the index since.
func (d etcdDriver) attach(ctx context.Context, key, value []byte, lease, since int64) (answer, error) {
	return d.putIf(ctx, 0, value, lease, unchangedSince(key, since))
}

func (d etcdDriver) Renew(ctx context.Context, controller int, lease int64) (answer, error) {
	reply, repeated, err := callAsOwner(ctx, d.pool, controller, func(ctx context.Context, c *connection) (*pb.LeaseKeepAliveResponse, error) {
		return c.renew(ctx, lease)
	})
	return answer{stamp: etcdStamp(reply.GetHeader()), applied: reply.GetTTL() > 0, repeated: repeated}, err
}

func (d etcdDriver) Revoke(ctx context.Context, controller int, lease int64) error {
	_, _, err := callAsOwner(ctx, d.pool, controller, unary[pb.LeaseRevokeResponse](pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: lease}))
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}

// Watch opens a stream for each watch, since each stands for a client of its own.
func (d etcdDriver) Watch(ctx context.Context, controller int, key []byte, after stamp, changed func(stamp, record)) error {
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	home := int(d.homes[controller].Load())
	stream := d.connections[home].Open(pb.Watch_Watch_FullMethodName, func(message []byte) {
		reply := new(pb.WatchResponse)
		if err := proto.Unmarshal(message, reply); err != nil || ctx.Err() != nil {
			end(err)
			return
		}
		for _, event := range reply.Events {
			changed(etcdStamp(reply.Header), etcdRecord(event.Kv))
		}
		if reply.CompactRevision != 0 {
			end(errCompacted)
		} else if reply.Canceled {
			end(errors.New("watch cancelled: " + reply.CancelReason))
		}
	})
	err := stream.Send(ctx, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: key, StartRevision: after.index + 1},
	}})
	if err == nil {
		err = stream.Wait(ctx)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	d.homes[controller].CompareAndSwap(int32(home), int32(d.other(home)))
	return err
}

// IsKeelhaul makes a call of Keelhaul's own API, which etcd does not know.
func (d etcdDriver) IsKeelhaul(ctx context.Context) (bool, error) {
	_, _, err := invoke[keelhaulv1.MembersResponse](ctx, d, 0, keelhaulv1.Keelhaul_Members_FullMethodName, &keelhaulv1.MembersRequest{})
	if status.Code(err) == codes.Unimplemented {
		return false, nil
	}
	return true, err
}
