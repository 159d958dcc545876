package security

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// openWatch creates a watch on a stream of its own.
func openWatch(ctx context.Context, api pb.WatchClient, create *pb.WatchCreateRequest) (pb.Watch_WatchClient, error) {
	stream, err := api.Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return stream, err
}

// A replica reads history once for all its watches. A limited client deletes 70 MB of its own,
// which is too large to send with the old values. Its own watch asks for those, and has so long
// a key that the read is widened to all keys.
func TestLimitedClientCannotEndOthersWatches(t *testing.T) {
	g := startGroup(t, 3, true)
	greedy, admin := g.issue("greedy", "--write", "greedy/"), g.identity("client")
	for i := range 50 {
		must(greedy.own.Put(t.Context(), fmt.Sprint("greedy/large/", i), make([]byte, 1_400_000)))
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	defer cancel()
	long := &pb.WatchCreateRequest{Key: []byte("greedy/" + strings.Repeat("z", 300_000)), PrevKv: true}
	must(openWatch(ctx, pb.NewWatchClient(g.dial(0, greedy.tls)), long))
	api := pb.NewWatchClient(g.dial(0, admin.tls))
	elsewhere := must(openWatch(ctx, api, &pb.WatchCreateRequest{Key: []byte("honest/x")}))

	eventually(t, func(ctx context.Context) error {
		return errorOf(greedy.etcd.Delete(ctx, "greedy/large/", clientv3.WithPrefix()))
	})
	revision := must(admin.etcd.Put(ctx, "honest/x", "")).Header.Revision
	if got := must(elsewhere.Recv()); len(got.Events) != 1 {
		t.Errorf("a watch of another key got %v, and not revision %d", got, revision)
	}
}

// A put with no old value costs a read of history one lookup of the key. Here each lookup
// hashes the same large neighbor, so one small revision costs as much as the largest request.
func TestLimitedClientCannotKeepReplicasReadingHistory(t *testing.T) {
	g := startGroup(t, 3, true)
	ctx, greedy, honest := t.Context(), g.issue("greedy", "--write", "greedy/"), g.issue("honest", "--write", "honest/")
	var lists []clientv3.Op
	for i := range 40 {
		var puts []clientv3.Op
		for j := range 50 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("greedy/k", 50*i+j), ""))
		}
		lists = append(lists, clientv3.OpTxn(nil, puts, nil))
	}
	revision := must(greedy.etcd.Txn(ctx).Then(lists...).Commit()).Header.Revision
	must(greedy.own.Put(ctx, "greedy/a", make([]byte, 1_400_000)))
	must(greedy.own.Put(ctx, "greedy/z", make([]byte, 1_400_000)))
	eventually(t, func(ctx context.Context) error {
		return errorOf(greedy.etcd.Delete(ctx, "greedy/k", clientv3.WithPrefix()))
	})

	const duration = 6 * time.Second
	attack, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	reads := make(chan int)
	for seat := range 3 {
		api := pb.NewWatchClient(g.dial(seat, greedy.tls))
		go func() {
			count := 0
			for attack.Err() == nil {
				once, stop := context.WithCancel(attack)
				if stream, err := openWatch(once, api, &pb.WatchCreateRequest{Key: []byte("greedy/"), RangeEnd: []byte("greedy0"), StartRevision: revision}); err == nil {
					if got, _ := stream.Recv(); len(got.GetEvents()) > 0 {
						count++
					}
				}
				stop()
			}
			reads <- count
		}()
	}
	writes := 0
	for ; attack.Err() == nil; writes++ {
		must(honest.own.Add(ctx, "honest/count", 1))
	}
	most := max(<-reads, <-reads, <-reads)
	t.Logf("a replica read the revision %d times, and the honest client wrote %d times", most, writes)
	// A read takes over 12 million units. A slow machine only lowers the count.
	if most > 6 {
		t.Error("that is more than eight million units a second")
	}
}
