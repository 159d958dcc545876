package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	keelhaulv1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	group "github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func TestAControllerHasOnlyItsOwnRights(t *testing.T) {
	o := options{authority: t.TempDir()}
	_, err := group.Init(group.Plan{Dir: o.authority, Replicas: 1, BasePort: 2379, SecureClients: true}, func(*group.Config) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	keys, err := o.credentials()
	if err != nil {
		t.Fatal(err)
	}
	shown := func(secure *tls.Config, err error) rights.Identity {
		if err != nil {
			t.Fatal(err)
		}
		certificate, _ := x509.ParseCertificate(secure.Certificates[0].Certificate[0])
		return rights.Of(certificate)
	}
	may := func(id rights.Identity, want string, keys ...[]byte) {
		t.Helper()
		for _, key := range keys {
			got := "nothing"
			if id.Allows(&keelhaulv1.Request{Op: &keelhaulv1.Request_Put{Put: &keelhaulv1.PutRequest{Key: key}}}) {
				got = "write"
			} else if id.MayRead(key, nil) {
				got = "read"
			}
			if got != want {
				t.Errorf("%s: may do %s, want %s", key, got, want)
			}
		}
	}
	c := config{Size: 1 << 20, ValueSize: 224, Controllers: 20, Connections: 10, Shard: 1, Shards: 1}
	r := newRegion(c, "bench/", nil, nil, nil)
	busy := shown(keys.of(1, c.rightsOf(1, map[string][]string{"bench/": nil})))
	may(busy, "write", r.ownKey(1), r.ownKey(11), r.setpoints.key(5), r.counters.key(5))
	may(busy, "read", r.manifest)
	may(busy, "nothing", r.ownKey(2), r.ownKey(12), []byte("other"))

	f := newFleet(r, nil, keys)
	one, other := newController(f, 2), newController(f, 3)
	quiet := shown(f.secure(one))
	may(quiet, "write", f.online.key(2), f.reports.key(2))
	may(quiet, "read", f.signal, one.watches[ownWatch].key)
	may(quiet, "nothing", f.online.key(3), f.reports.key(3), other.watches[ownWatch].key)
	if quiet.Name == shown(f.secure(other)).Name {
		t.Error("two controllers are called", quiet.Name)
	}
}

// A renewal takes a stand-in to the replica that it was meant for, and only while its own connection is silent.
func TestStandInsAreOnlyForAnOutage(t *testing.T) {
	simulate(t, func(t *testing.T) {
		f := newFake("")
		first, _ := f.serve(t)
		second, _ := f.serve(t)
		c := config{connect: connectInMemory, Controllers: 100, Shard: 1, Shards: 1, RetryAfter: retryPause}
		c.standIn = func(int) (*tls.Config, error) { return nil, nil }
		p, _ := newPool(c, []string{first, second}, make([]*tls.Config, 100))
		defer p.close()
		winner := func() *connection {
			sleep(t.Context(), time.Second)
			won, _, _ := callAsOwner(t.Context(), p, 0, func(ctx context.Context, c *connection) (*connection, error) {
				if f.mute.Load() == first && c == p.connections[0] { // it is sent something, and says nothing
					c.Open(pb.KV_Range_FullMethodName, nil).Send(ctx, &pb.RangeRequest{})
					<-ctx.Done()
				}
				return c, ctx.Err()
			})
			return won
		}
		calm := winner()
		f.mute.Store(first)
		muted := winner()
		f.mute.Store("")
		p.connections[0].Invoke(t.Context(), pb.KV_Range_FullMethodName, &pb.RangeRequest{}, &pb.RangeResponse{})
		if after := winner(); len(p.standIns) != 4 || calm != p.connections[0] || muted != p.standIns[1] && muted != p.standIns[3] || after != calm || p.homes[0].Load() == 0 {
			t.Errorf("%p, %p and %p won; its own is %p, and the stand-ins %v", calm, muted, after, p.connections[0], p.standIns)
		}
	})
}
