package etcdapi

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/queue"
)

// These tests are of clients to which the replica's bytes come late.

// A deafSocket hands on nothing that it reads while its mutex is held.
type deafSocket struct {
	net.Conn
	deaf *sync.RWMutex
}

func (d deafSocket) Read(data []byte) (int, error) {
	n, err := d.Conn.Read(data)
	d.deaf.RLock()
	defer d.deaf.RUnlock()
	return n, err
}

func deafClient(t *testing.T, b *backendtest.Backend) (*clientv3.Client, *sync.RWMutex) {
	deaf := new(sync.RWMutex)
	dial := grpc.WithContextDialer(func(_ context.Context, address string) (net.Conn, error) {
		conn, err := net.Dial("tcp", address)
		return deafSocket{conn, deaf}, err
	})
	client := must(clientv3.New(clientv3.Config{Endpoints: []string{serve(t, b, nil)}, DialOptions: []grpc.DialOption{dial}}))
	t.Cleanup(func() { client.Close() })
	return client, deaf
}

func TestAnUnlockOnTheConnectionOfItsLockNeedsNoPing(t *testing.T) {
	b := newBackend(t)
	ctx, other := stockClient(t, b)
	client, deaf := deafClient(t, b)
	mutex := concurrency.NewMutex(session(t, client), "x")
	must(0, mutex.Lock(ctx))
	deaf.Lock()
	defer deaf.Unlock()
	go mutex.Unlock(ctx)
	must(0, concurrency.NewMutex(session(t, other), "x").Lock(ctx))
}

func TestAMutexWithAShortLeaseIDIsSparedALateDelete(t *testing.T) {
	play(t, func(s *scene) {
		key, late := s.enterByMutex(1).won.Leader.Key, &delayer{Backend: s.group}
		s.backend = late
		for range 2 {
			_, _ = s.DeleteRange(s.Context(), &pb.DeleteRangeRequest{Key: key})
		}
		s.expectQueue(0)
		s.enterByMutex(1)
		if late.apply(); s.enterLock(2).holds() {
			s.Error("the lock has two holders")
		}
	})
}

// busy is a group whose entries have no room for a step of a lock.
type busy struct {
	backend.Backend
	until time.Time
}

func (b busy) Submit(request backend.Request, done func(backend.Reply, error)) {
	if r, _ := v1.UnwrapRequest(request.Wrapped); r.GetAcquire().GetToken() != 0 && time.Now().Before(b.until) {
		done(backend.Reply{Wrapped: v1.WrapResponse(&v1.Response{Error: v1.Error_ERROR_BUSY}, request.Wrapped)}, nil)
	} else {
		b.Backend.Submit(request, done)
	}
}

func TestAWaiterOutlastsABusyGroup(t *testing.T) {
	for name, enter := range entrances {
		play(t, func(s *scene) {
			s.backend = busy{s.group, time.Now().Add(5 * time.Second)}
			key, waiter := s.hold(1), enter(s, 2)
			s.unlockKey(key)
			if time.Sleep(5 * time.Second); !waiter.holds() {
				s.Error(name, "got", waiter.err)
			}
		})
	}
}

// noteOfFirst is that of the first key of the queue "x".
func noteOfFirst(b *backendtest.Backend) int64 {
	front := queue.Front([]byte("x"))
	front.QueuedAt = true
	return must(backend.Ask(context.Background(), b, &v1.Request{Op: &v1.Request_Range{Range: front}})).GetRange().Kvs[0].QueuedAt
}

func TestAHolderThatMissesItsRefusalIsRefusedAgain(t *testing.T) {
	t.Parallel()
	b := newBackend(t)
	ctx, other := stockClient(t, b)
	client, deaf := deafClient(t, b)
	mutex := concurrency.NewMutex(session(t, client), "x")
	must(0, mutex.Lock(ctx))
	held := noteOfFirst(b)
	b.RollCall(0)
	passGrace(ctx, other, b)

	deaf.Lock()
	missed, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		for noteOfFirst(b) == held {
			time.Sleep(time.Millisecond)
		}
		time.Sleep(100 * time.Millisecond)
	}()
	err := mutex.Lock(missed)
	time.Sleep(100 * time.Millisecond) // in which its cancellation leaves
	if deaf.Unlock(); missed.Err() == nil {
		t.Fatal("it did not miss", err)
	}
	if err := mutex.Lock(ctx); status.Code(err) != codes.FailedPrecondition {
		t.Fatal("its next call got", err)
	}
	if status.Code(mutex.Lock(ctx)) == codes.FailedPrecondition { // A third call does not wait for the receipt.
		must(0, mutex.Lock(ctx))
	}
	if !must(client.Txn(ctx).If(mutex.IsOwner()).Commit()).Succeeded || noteOfFirst(b) != held {
		t.Error("it has not won")
	}
}

// A lossyLine has receipts, and gives one only for a call that has not ended. It loses the first.
type lossyLine struct {
	ctx   context.Context
	calls *int
}

func (lossyLine) ReleaseWithCall(context.Context, int) {}
func (lossyLine) MayLast(context.Context)              {}

func (l lossyLine) OnReceipt(received func()) {
	if *l.calls > 1 && l.ctx.Err() == nil {
		time.AfterFunc(100*time.Millisecond, received)
	}
}

func TestAnImpatientCallerHearsItsRefusalAfterItHasMissedOne(t *testing.T) {
	for _, tellsDeadline := range []bool{false, true} {
		play(t, func(s *scene) {
			lease, calls := s.briefLease(), 0
			s.hold(lease)
			s.group.RollCall(0)
			time.Sleep(2 * briefTTL)
			for err := errStale; err != nil; {
				if calls++; calls > 4 {
					s.Fatal("its fourth call got", err)
				}
				ctx, giveUp := context.WithCancel(s.Context())
				if time.AfterFunc(time.Second, giveUp); tellsDeadline {
					ctx, giveUp = context.WithTimeout(ctx, time.Second)
				}
				address := &access.Address{Caller: new(access.Caller), Transport: lossyLine{ctx, &calls}}
				_, err = s.lock(address.Context(ctx), &queuepb.JoinRequest{Name: []byte("x"), Lease: lease})
				giveUp()
			}
		})
	}
}

// nginx is done with a connection once a call has ended, and answers no ping after that.
func TestACallerBehindAProxyThatGivesNoReceiptIsRefusedThreeTimesAtMost(t *testing.T) {
	play(t, func(s *scene) {
		lease := s.briefLease()
		s.hold(lease)
		s.group.RollCall(0)
		ctx := (&access.Address{Caller: new(access.Caller), Transport: lossyLine{s.Context(), new(0)}}).Context(s.Context())
		for _, want := range []error{errStale, errStale, errStale, nil} {
			if _, err := s.lock(ctx, &queuepb.JoinRequest{Name: []byte("x"), Lease: lease}); err != want {
				s.Errorf("it got %v, want %v", err, want)
			}
		}
	})
}
