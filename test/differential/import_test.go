package differential

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/keelhaul/keelhaul/internal/cli"
)

func TestImportWhileEtcdIsWritten(t *testing.T) {
	if *inProcess {
		t.Skip("a restore ends in a reset, which takes replicas")
	}
	ctx := t.Context()
	connect := func(addresses []string) *clientv3.Client {
		c, err := clientv3.New(clientv3.Config{Endpoints: addresses, Logger: zap.NewNop()})
		must(t, err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	etcd, keelhaul := connect(startEtcd(t)), connect(startKeelhaul(t))
	var leases []clientv3.LeaseID
	for i := range 20 {
		lease, err := etcd.Grant(ctx, int64(600+i))
		must(t, err)
		leases = append(leases, lease.ID)
	}
	write := func(i int) error {
		key, value := fmt.Sprintf("k%04d\x00\xff", i*7919%2000), strings.Repeat("v", i%3000)
		lease := append([]clientv3.LeaseID{0}, leases[1:]...)[i%len(leases)]
		_, err := etcd.Txn(ctx).Then(clientv3.OpPut(key, value, clientv3.WithLease(lease)), clientv3.OpDelete(fmt.Sprintf("k%04d\x00\xff", 2000+i%50)),
			clientv3.OpPut(fmt.Sprintf("k%04d\x00\xff", 2000+(i+25)%50), "brief"), clientv3.OpPut("\x00", fmt.Sprint(i))).Commit()
		return err
	}
	for i := range 3000 {
		must(t, write(i))
	}
	var done atomic.Bool
	writing := make(chan error)
	go func() {
		var err error
		for i := 0; err == nil && !done.Load(); i++ {
			err = write(i)
		}
		writing <- err
	}()

	var out strings.Builder
	root := &cobra.Command{}
	root.AddCommand(cli.Commands()...)
	root.SetArgs([]string{"import", "--from", etcd.Endpoints()[0], "--endpoints", strings.Join(keelhaul.Endpoints(), ",")})
	root.SetOut(&out)
	root.SetErr(&out)
	must(t, root.ExecuteContext(ctx))
	done.Store(true)
	must(t, <-writing)
	if t.Log(out.String()); !strings.Contains(out.String(), "were not copied") {
		t.Error("there is no warning of the writes that were left behind")
	}

	got, err := keelhaul.Get(ctx, "\x00", clientv3.WithFromKey())
	must(t, err)
	want, err := etcd.Get(ctx, "\x00", clientv3.WithFromKey(), clientv3.WithRev(got.Kvs[0].ModRevision))
	must(t, err)
	if len(got.Kvs) != len(want.Kvs) || got.Header.Revision <= want.Header.Revision || got.Header.RaftTerm <= want.Header.RaftTerm {
		t.Fatal(len(got.Kvs), got.Header, "after", len(want.Kvs), want.Header)
	}
	for i, kv := range got.Kvs {
		if !proto.Equal(kv, want.Kvs[i]) {
			t.Fatalf("got %.200v, want %.200v", kv, want.Kvs[i])
		}
	}
	for i, id := range leases {
		if renewed, err := keelhaul.KeepAliveOnce(ctx, id); err != nil || renewed.TTL != int64(600+i) {
			t.Fatal(renewed, err)
		}
	}
}
