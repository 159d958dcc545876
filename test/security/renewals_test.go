package security

import (
	"bytes"
	"context"
	endian "encoding/binary"
	"fmt"
	"io"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/net/http2"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/frontend/listener/wiretest"
)

// keepFull sends a message on each of a connection's streams, again and again, and reads all answers. It encodes
// its frames only once, so it takes no processor time from the test's honest client.
func keepFull(ctx context.Context, address, method string, streams int, message proto.Message) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	go io.Copy(io.Discard, conn)
	c := wiretest.Greet(conn, http2.Setting{ID: http2.SettingInitialWindowSize, Val: math.MaxInt32})
	c.WriteWindowUpdate(0, 1<<30)
	encoded := must(proto.Marshal(message))
	encoded = append(endian.BigEndian.AppendUint32([]byte{0}, uint32(len(encoded))), encoded...)
	var round bytes.Buffer
	for i := range uint32(streams) {
		c.Open(2*i+1, method)
		http2.NewFramer(&round, nil).WriteData(2*i+1, false, encoded)
	}
	for ; err == nil; time.Sleep(time.Second / time.Duration(streams) / 40) {
		_, err = conn.Write(round.Bytes())
	}
}

func TestKnownBugAFloodOfRenewalsSlowsHonestWrites(t *testing.T) {
	const connections, streamsEach, period = 1200, 2, 3 * time.Second
	g := startGroup(t, 1, false)
	honest := must(clientv3.New(clientv3.Config{Endpoints: g.Endpoints(), Logger: zap.NewNop()}))
	defer honest.Close()
	renewal := new(pb.LeaseKeepAliveRequest)
	eventually(t, func(ctx context.Context) error {
		granted, err := honest.Grant(ctx, 60)
		if err == nil {
			renewal.ID = int64(granted.ID)
		}
		return err
	})
	countWrites := func() (writes int) {
		ctx, cancel := context.WithTimeout(t.Context(), period)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if errorOf(honest.Put(ctx, "honest", "")) == nil {
				writes++
			}
		}
		return writes
	}
	undisturbed := countWrites()

	ctx, stop := context.WithCancel(t.Context())
	var attackers sync.WaitGroup
	defer attackers.Wait()
	defer stop()
	for range connections {
		attackers.Go(func() { keepFull(ctx, g.Endpoints()[0], pb.Lease_LeaseKeepAlive_FullMethodName, streamsEach, renewal) })
	}
	var wrong error
	if writes := countWrites(); writes < undisturbed/4 {
		wrong = fmt.Errorf("%d writes were confirmed beside the flood, and %d undisturbed", writes, undisturbed)
	}
	knownbug.MayShow(t, wrong)
}
