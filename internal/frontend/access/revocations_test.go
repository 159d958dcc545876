package access

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// revoker is an authority and its group, in simulated time.
type revoker struct {
	t     *testing.T
	key   *ecdsa.PrivateKey
	group *backendtest.Backend
}

func withRevoker(t *testing.T, test func(revoker)) {
	synctest.Test(t, func(t *testing.T) {
		key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		r := revoker{t, key, backendtest.New(kv.Limits{})}
		t.Cleanup(r.group.Close)
		test(r)
	})
}

// replica runs a controller until it has looked at the list.
func (r revoker) replica(config Config, group backend.Backend) *Controller {
	config.Authority = &r.key.PublicKey
	ctl, ended := New(config), make(chan struct{})
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer close(ended)
		ctl.Run(ctx, group)
	}()
	r.t.Cleanup(func() { stop(); <-ended })
	time.Sleep(time.Second)
	return ctl
}

func (r revoker) revoke(through *Controller, below map[string]uint64) {
	list, _ := rights.SignRevocations(below, r.key)
	if _, err := enter(through, 1).as("operator").Revoke(r.group, list.Signed); err != nil {
		r.t.Fatal(err)
	}
}

func (r revoker) wantRevoked(ctl *Controller, names ...string) {
	r.t.Helper()
	for _, name := range names {
		if err := enter(ctl, 1).as(name).Err(); !errors.Is(err, ErrRevoked) {
			r.t.Errorf("%s gets %v", name, err)
		}
	}
}

func TestListsFromSeveralCopiesOfTheAuthorityAreAllObeyed(t *testing.T) {
	withRevoker(t, func(r revoker) {
		first, second := r.replica(Config{}, r.group), r.replica(Config{}, r.group)
		r.revoke(first, map[string]uint64{"eve": 2})
		r.revoke(second, map[string]uint64{"mallory": 2})
		r.revoke(first, map[string]uint64{"retired": 9})
		for _, ctl := range []*Controller{r.replica(Config{}, r.group), first, second} {
			r.wantRevoked(ctl, "eve", "mallory", "retired")
		}
	})
}

func TestAMergedListThatIsTooLargeToStoreIsReadAndReplaced(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	r := revoker{t, key, backendtest.New(kv.Limits{})}
	defer r.group.Close()
	ctl, fleet := New(Config{Authority: &key.PublicKey}), strings.Repeat("n", 900<<10)
	r.revoke(ctl, map[string]uint64{fleet: 1, "eve": 2})
	operator := enter(ctl, 1)
	operator.Identify(rights.OwnCredential(&x509.Certificate{Subject: pkix.Name{CommonName: "operator"}, URIs: []*url.URL{(&rights.Identity{All: true}).URI()}}))
	second, _ := rights.SignRevocations(map[string]uint64{fleet: 1, "mallory": 2}, key)
	if _, err := operator.Revoke(r.group, second.Signed); !errors.Is(err, ErrUnstored) {
		t.Fatal("the second list gets ", err)
	}
	r.wantRevoked(ctl, "eve", "mallory")

	gone := backendtest.New(kv.Limits{})
	gone.Close()
	if _, err := operator.Revoke(gone, nil); err == nil {
		t.Error("it answers without having read the group's list")
	}
	r.revoke(New(Config{Authority: &key.PublicKey}), map[string]uint64{"trudy": 2})
	signed, err := operator.Revoke(r.group, nil)
	if err != nil {
		t.Fatal("the merged list cannot be read: ", err)
	}
	// This revokes nothing more, as when "revoke --old" is run again.
	merged, _ := rights.OpenRevocations(signed, &key.PublicKey)
	r.revoke(ctl, merged.Below)
	fresh := New(Config{Authority: &key.PublicKey})
	fresh.look(r.group)
	r.wantRevoked(fresh, "eve", "mallory", "trudy")
}

func TestAListThatIsNotTooLargeFitsARequest(t *testing.T) {
	request := &pb.RevocationsRequest{Seen: make([]byte, 64), Replacement: make([]byte, rights.MaxStoredBytes)}
	if err := kvapi.Validate(&pb.Request{Op: &pb.Request_Revocations{Revocations: request}}); err != nil {
		t.Error(err)
	}
}

func TestAListOnDiskOutlivesTheStateAndAllMemory(t *testing.T) {
	withRevoker(t, func(r revoker) {
		var file atomic.Value
		file.Store([]byte("nonsense"))
		disk := Config{Keep: func(signed []byte) { file.Store(signed) }, Kept: func() [][]byte { return [][]byte{file.Load().([]byte)} }}
		r.revoke(r.replica(disk, r.group), map[string]uint64{"eve": 2})
		synctest.Wait()
		empty := backendtest.New(kv.Limits{})
		r.t.Cleanup(empty.Close)
		wiped := r.replica(Config{}, empty)
		r.wantRevoked(r.replica(disk, empty), "eve")
		r.wantRevoked(wiped, "eve")
	})
}

// lagging answers the looks at the list only after a while, and everything else at once.
type lagging struct {
	backend.Backend
	lag atomic.Int64
}

func (l *lagging) Submit(request backend.Request, done func(backend.Reply, error)) {
	if opened, _ := pb.UnwrapRequest(request.Wrapped); opened.GetRevocations() == nil {
		l.Backend.Submit(request, done)
		return
	}
	l.Backend.Submit(request, func(reply backend.Reply, err error) {
		time.AfterFunc(time.Duration(l.lag.Load()), func() { done(reply, err) })
	})
}

func TestAReplicaThatIsBehindServesNoRevokedClient(t *testing.T) {
	for _, lag := range []time.Duration{2 * time.Second, 4 * time.Second} {
		withRevoker(t, func(r revoker) {
			slow := &lagging{Backend: r.group}
			current, behind := r.replica(Config{}, r.group), r.replica(Config{}, slow)
			ask := func(name string) error {
				done := make(chan error, 1)
				wrapped := pb.WrapRequest(&pb.Request{Op: &pb.Request_Epochs{Epochs: new(pb.EpochsRequest)}})
				enter(behind, 1).as(name).Submit(slow, backend.Request{Wrapped: wrapped, ReadOnly: true}, func(_ backend.Reply, err error) { done <- err })
				return <-done
			}
			slow.lag.Store(int64(lag))
			r.revoke(current, map[string]uint64{"eve": 2})
			time.Sleep(700 * time.Millisecond)
			if err := ask("eve"); !errors.Is(err, backend.ErrRefused) {
				t.Errorf("with a lag of %v the revoked client gets %v", lag, err)
			}
			if err := ask("alice"); err != nil && lag < 3*time.Second {
				t.Errorf("with a lag of %v an honest client gets %v", lag, err)
			}
			slow.lag.Store(0)
			time.Sleep(time.Second)
			if err := errors.Join(ask("alice"), behind.Ready()); err != nil {
				t.Error("afterwards:", err)
			}
		})
	}
}

func TestAListThatOnceVerifiedIsNeverTakenForEmpty(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	other, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	r := revoker{t, key, backendtest.New(kv.Limits{})}
	defer r.group.Close()
	ctl := New(Config{Authority: &key.PublicKey})
	r.revoke(ctl, map[string]uint64{"eve": 2})
	ctl.config.Authority = &other.PublicKey // No signature verifies any more.
	for range 40 {
		ctl.sync(r.group)
	}
	r.wantRevoked(ctl, "eve")
}

type counted struct {
	backend.Backend
	requests atomic.Int64
}

func (c *counted) Submit(request backend.Request, done func(backend.Reply, error)) {
	c.requests.Add(1)
	c.Backend.Submit(request, done)
}

func TestAStillLogIsLookedAtSeldomAndAnEntryAtOnce(t *testing.T) {
	withRevoker(t, func(r revoker) {
		var entries atomic.Uint64
		group := &counted{Backend: r.group}
		other, idle := r.replica(Config{}, r.group), r.replica(Config{Progress: func() uint64 { return 1 + entries.Load() }}, group)
		for group.requests.Store(0); entries.Load() < 6; {
			for range 1000 {
				if time.Sleep(10 * time.Millisecond); !idle.lookedWithin(lookTrusted - 100*time.Millisecond) {
					t.Fatal("a request would be held")
				}
			}
			name := strings.Repeat("eve", 1+int(entries.Load()))
			r.revoke(other, map[string]uint64{name: 2})
			entries.Add(1)
			time.Sleep(lookInterval + time.Millisecond)
			r.wantRevoked(idle, name)
		}
		if looks := group.requests.Load(); looks > 3*60 {
			t.Errorf("%d looks in a minute", looks)
		}
	})
}
