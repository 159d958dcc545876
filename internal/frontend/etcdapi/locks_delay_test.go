package etcdapi

import (
	"bytes"
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// A heldSocket keeps back what is written to it, from the first write that has a key.
type heldSocket struct {
	net.Conn
	key   []byte
	first chan []byte

	mutex sync.Mutex
	held  bool
}

func (h *heldSocket) Write(data []byte) (int, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.held && bytes.Contains(data, h.key) {
		h.held = true
		h.first <- bytes.Clone(data)
	}
	if h.held {
		return len(data), nil
	}
	return h.Conn.Write(data)
}

func TestAMutexsDeleteThatTheNetworkDelaysEndsNoLaterHold(t *testing.T) {
	if !outlivesAnUnconfirmedDelete(t, true) {
		t.Error("the next hold has lost its key")
	}
}

// The replica sees the same as in the test above.
func TestKnownBugAnUnlockWhosePingIsNotAnsweredFreesNothing(t *testing.T) {
	var wrong error
	if outlivesAnUnconfirmedDelete(t, false) {
		wrong = errors.New("the delete has arrived, and the lock is still taken")
	}
	knownbug.Shows(t, wrong)
}

// outlivesAnUnconfirmedDelete reports whether a mutex is held after a delete behind which nothing arrives.
func outlivesAnUnconfirmedDelete(t *testing.T, locksAgain bool) bool {
	t.Parallel()
	b := newBackend(t)
	ctx, client := stockClient(t, b)
	mutex := concurrency.NewMutex(session(t, client), "x")
	must(0, mutex.Lock(ctx))
	socket := &heldSocket{Conn: must(net.Dial("tcp", serve(t, b, nil))), key: []byte(mutex.Key()), first: make(chan []byte, 1)}
	slow := must(grpc.NewClient("passthrough:///slow", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil })))
	defer slow.Close()
	keys := pb.NewKVClient(slow)
	must(keys.Range(ctx, &pb.RangeRequest{Key: []byte("other")}))

	unlocking, giveUp := context.WithCancel(ctx)
	go keys.DeleteRange(unlocking, &pb.DeleteRangeRequest{Key: socket.key})
	late := <-socket.first
	if giveUp(); locksAgain {
		must(0, mutex.Unlock(ctx)) // the retry
		must(0, mutex.Lock(ctx))
	}
	must(socket.Conn.Write(late))
	time.Sleep(time.Second)
	return must(client.Txn(ctx).If(mutex.IsOwner()).Commit()).Succeeded
}
