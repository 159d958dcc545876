package bench

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/memnet"
)

// fake is as much of a group as the benchmark uses, behind etcd's API. It can tell one lie.
type fake struct {
	pb.UnimplementedKVServer
	pb.UnimplementedLeaseServer
	pb.UnimplementedWatchServer

	lie string
	// liesAbout is in the keys whose reads it falsifies.
	liesAbout string
	// keelhaul makes it pass for Keelhaul.
	keelhaul bool
	// mute is the address of a replica that holds its replies back.
	mute atomic.Value
	// deaf keeps every replica from answering renewals.
	deaf atomic.Bool

	mutex                  sync.Mutex
	epoch                  uint64
	index, leases, lastPut int64
	renewals, loads        int
	// compacted is the oldest revision from which a fleet may watch, and expired the latest lease that has run out.
	compacted, expired int64
	forgotten          *pb.WatchCreateRequest
	history            map[string][]*mvccpb.KeyValue
}

func newFake(lie string) *fake {
	return &fake{lie: lie, liesAbout: "setpoint", keelhaul: true, epoch: 1, index: 1, history: map[string][]*mvccpb.KeyValue{}}
}

// The fakes are reached through memory, so that their tests can run in simulated time.
var (
	listeners sync.Map
	lastPort  atomic.Int64
)

func connectInMemory(ctx context.Context, _, address string) (net.Conn, error) {
	listener, found := listeners.Load(address)
	if !found {
		return nil, syscall.ECONNREFUSED
	}
	return listener.(*memnet.Listener).Dial(ctx)
}

// travel makes simulated time pass, without which a closed loop would never end.
// Half of the calls do not wait, and so overtake others.
func travel() { time.Sleep(rand.N[time.Duration](2) * 4 * time.Millisecond) }

// serve starts one more replica.
func (f *fake) serve(t testing.TB) (address string, server *grpc.Server) {
	listener := memnet.Listen(64 << 10)
	address = "fake:" + strconv.FormatInt(lastPort.Add(1), 10)
	listeners.Store(address, listener)
	server = grpc.NewServer(grpc.WaitForHandlers(true), grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		travel()
		f.mutex.Lock()
		reply, err := handle(ctx, request)
		f.mutex.Unlock()
		if f.mute.Load() == address {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return reply, err
	}))
	pb.RegisterKVServer(server, f)
	pb.RegisterLeaseServer(server, f)
	pb.RegisterWatchServer(server, f)
	if f.keelhaul {
		keelhaulv1.RegisterKeelhaulServer(server, members{fake: f})
	}
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return address, server
}

// running is true once the load has begun, since nothing else renews a lease.
func (f *fake) running() bool { return f.renewals > 0 }

func (f *fake) lies(lie string) bool { return f.lie == lie && f.running() }

func (f *fake) header() *pb.ResponseHeader {
	return &pb.ResponseHeader{RaftTerm: f.epoch, Revision: f.index}
}

func (f *fake) latest(key []byte) *mvccpb.KeyValue {
	if versions := f.history[string(key)]; len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return nil
}

func (f *fake) write(put *pb.PutRequest) {
	kv := &mvccpb.KeyValue{Key: put.Key, Value: put.Value, ModRevision: f.index, Version: f.latest(put.Key).GetVersion() + 1}
	f.history[string(put.Key)] = append(f.history[string(put.Key)], kv)
}

type members struct {
	keelhaulv1.UnimplementedKeelhaulServer
	fake *fake
}

// Do answers only the request for the records of epochs.
func (m members) Do(_ context.Context, call *keelhaulv1.Call) (*keelhaulv1.Replies, error) {
	records := &keelhaulv1.EpochsResponse{}
	for epoch := uint64(2); epoch <= m.fake.epoch && !strings.HasSuffix(m.fake.lie, "without a record"); epoch++ {
		lossy := !strings.HasSuffix(m.fake.lie, "announces no loss")
		records.Epochs = append(records.Epochs, &keelhaulv1.Epoch{Epoch: epoch, PreviousEpoch: epoch - 1, Lossy: lossy, RollCall: strings.Contains(m.fake.lie, "roll call")})
	}
	response := &keelhaulv1.Response{Header: &keelhaulv1.Header{Epoch: m.fake.epoch}, Result: &keelhaulv1.Response_Epochs{Epochs: records}}
	return &keelhaulv1.Replies{Replies: []*keelhaulv1.Reply{{Wrapped: keelhaulv1.WrapResponse(response, call.Wrapped)}}}, nil
}

func (members) Members(context.Context, *keelhaulv1.MembersRequest) (*keelhaulv1.MembersResponse, error) {
	return &keelhaulv1.MembersResponse{}, nil
}

func (f *fake) Range(_ context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	reply := &pb.RangeResponse{Header: f.header()}
	if len(request.RangeEnd) > 0 {
		for key := range f.history {
			if key >= string(request.Key) && key < string(request.RangeEnd) && !f.lies("renews leases that have ended") {
				kv := proto.CloneOf(f.latest([]byte(key)))
				total, _ := strconv.Atoi(string(kv.Value))
				if f.lies("loses an add") {
					kv.Value = strconv.AppendInt(nil, int64(total-1), 10)
				} else if f.lies("invents an add") {
					kv.Value = strconv.AppendInt(nil, int64(total+1000), 10)
				}
				reply.Kvs = append(reply.Kvs, kv)
			}
		}
		return reply, nil
	}
	kv := proto.CloneOf(f.latest(request.Key))
	if kv == nil || f.lies("loses reports once setpoints change") && bytes.Contains(request.Key, []byte("/report/")) && f.changedASetpoint() {
		return reply, nil
	}
	if bytes.Contains(request.Key, []byte(f.liesAbout)) {
		switch {
		case f.lies("hides a record"):
			return reply, nil
		case f.lies("flips a bit"):
			kv.Value[len(kv.Value)-1] ^= 1
		case f.lies("returns another key's value"):
			kv.Value = newValue([]byte("other"), len(kv.Value))
		case f.lies("returns an old version"):
			kv = f.history[string(request.Key)][0]
		case f.lies("reads past a put") && kv.ModRevision == f.lastPut:
			kv = f.history[string(request.Key)][kv.Version-2]
		case f.lies("dates an old value anew"):
			kv.Value = f.history[string(request.Key)][0].Value
		case f.lies("reads from an old state"):
			kv = f.history[string(request.Key)][0]
			reply.Header.Revision = kv.ModRevision
		case f.lies("reads from the future"):
			kv.ModRevision = f.index + 1
		case f.lies("lowers the epoch"):
			reply.Header.RaftTerm--
		}
	}
	reply.Kvs = append(reply.Kvs, kv)
	return reply, nil
}

func (f *fake) Put(_ context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if !f.lies("reuses an index") {
		f.index++
	}
	f.lastPut = f.index
	if !f.lies("drops a put") {
		f.write(request)
	}
	return &pb.PutResponse{Header: f.header()}, nil
}

func (f *fake) holds(c *pb.Compare) bool {
	kv := f.latest(c.Key)
	switch {
	case c.Target == pb.Compare_MOD:
		return kv.GetModRevision() < c.GetModRevision() && !f.lies("never lets a swap win") || f.lies("lets every swap win")
	case f.lies("lets every add win"):
		return true
	case c.Target == pb.Compare_VERSION:
		return kv == nil
	}
	return kv != nil && bytes.Equal(kv.Value, c.GetValue()) && !f.lies("never lets an add win")
}

func (f *fake) Txn(_ context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if len(request.Compare) == 0 {
		f.loads++
	} else if !f.holds(request.Compare[0]) {
		current := &pb.RangeResponse{}
		if kv := f.latest(request.Compare[0].Key); kv != nil {
			current.Kvs = append(current.Kvs, kv)
		}
		return &pb.TxnResponse{Header: f.header(), Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: current}}}}, nil
	}
	f.index++
	reply := &pb.TxnResponse{Header: f.header(), Succeeded: true}
	for _, op := range request.Success {
		f.write(op.GetRequestPut())
		reply.Responses = append(reply.Responses, &pb.ResponseOp{})
	}
	return reply, nil
}

func (f *fake) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	f.leases++
	return &pb.LeaseGrantResponse{Header: f.header(), ID: f.leases}, nil
}

func (f *fake) LeaseRevoke(context.Context, *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	return &pb.LeaseRevokeResponse{Header: f.header()}, nil
}

func (f *fake) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		f.mutex.Lock()
		f.renewals++
		if f.renewals == 20 && strings.HasPrefix(f.lie, "forgets everything") {
			clear(f.history)
			if f.index += 1 << 20; f.lie != "forgets everything" {
				f.epoch++
			}
		}
		if f.renewals%20 == 0 && f.lie == "has roll calls" {
			f.epoch, f.index = f.epoch+1, f.index+1<<20
		}
		losesTwo := f.lies("loses two leases, and says so") || f.lies("loses two leases in a roll call")
		if losesTwo {
			f.epoch = 2
		}
		reply := &pb.LeaseKeepAliveResponse{Header: f.header(), ID: request.ID, TTL: 60}
		if f.lies("ends a lease early") || request.ID <= f.expired || losesTwo && request.ID <= 2 {
			reply.TTL = 0
		} else if f.lies("stamps renewals late") {
			reply.Header.Revision = 1
		}
		f.mutex.Unlock()
		if f.deaf.Load() {
			continue
		}
		if err := stream.Send(reply); err != nil {
			return err
		}
	}
}

func (f *fake) Watch(stream pb.Watch_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	if request.GetCreateRequest().WatchId != 0 {
		return f.watchSeveral(stream, request)
	}
	key, from := request.GetCreateRequest().Key, request.GetCreateRequest().StartRevision
	for err == nil && sleep(stream.Context(), 5*time.Millisecond) {
		f.mutex.Lock()
		reply := &pb.WatchResponse{Header: f.header()}
		for _, kv := range f.history[string(key)] {
			if kv.ModRevision < from || f.lies("watches nothing") || f.lies("skips a change") && kv.Version == 20 {
				continue
			}
			from = kv.ModRevision + 1
			reply.Events = append(reply.Events, &mvccpb.Event{Kv: kv})
			if f.lies("repeats a change") {
				reply.Events = append(reply.Events, &mvccpb.Event{Kv: kv})
			}
		}
		f.mutex.Unlock()
		err = stream.Send(reply)
	}
	return err
}
