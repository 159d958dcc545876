package etcdapi

import (
	"bytes"
	"encoding/binary"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// A recording asks its backend once, and gives every later request that reply.
type recording struct {
	backend.Backend
	reply *backend.Reply
}

func (r *recording) Submit(request backend.Request, done func(backend.Reply, error)) {
	if r.reply != nil && request.Client != nil {
		done(*r.reply, nil)
		return
	}
	r.Backend.Submit(request, func(reply backend.Reply, err error) {
		if request.Client != nil {
			r.reply = &reply
		}
		done(reply, err)
	})
}

// The client and the backend allocate nothing, so all allocations are the port's.
func BenchmarkCallsOfAController(b *testing.B) {
	put := putOf(256)
	swap := txnOf(put)
	swap.Compare = []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD}}
	for _, c := range []struct {
		name, method string
		request      proto.Message
	}{
		{"read", pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: put.Key}},
		{"compare-and-set", pb.KV_Txn_FullMethodName, swap},
		{"renewal", pb.Lease_LeaseKeepAlive_FullMethodName, &pb.LeaseKeepAliveRequest{ID: 1}},
	} {
		b.Run(c.name, func(b *testing.B) {
			conn := must(net.Dial("tcp", serve(b, &recording{Backend: newBackend(b)}, nil)))
			defer conn.Close()
			client, message := wiretest.Greet(conn, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30}), wiretest.Message(must(proto.Marshal(c.request)))
			client.WriteWindowUpdate(0, 1<<30)
			client.Open(1, c.method)
			client.Send(1, message, c.name != "renewal")
			wiretest.Await[*http2.DataFrame](client, nil)
			conn.SetDeadline(time.Time{})
			var packet bytes.Buffer
			if client.Framer = http2.NewFramer(&packet, nil); c.name != "renewal" {
				client.Open(1, c.method)
			}
			second, reply := packet.Len(), make([]byte, 4096)
			client.Send(1, message, second > 0)
			b.ReportAllocs()
			for stream := uint32(3); b.Loop(); stream += 2 {
				if second > 0 {
					binary.BigEndian.PutUint32(packet.Bytes()[5:], stream)
					binary.BigEndian.PutUint32(packet.Bytes()[second+5:], stream)
				}
				must(conn.Write(packet.Bytes()))
				for must(conn.Read(reply)) < 30 { // which is a window, or the first call's trailers
				}
			}
		})
	}
}
