package security

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
	"github.com/keelhaul/keelhaul/internal/frontend/sieve"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// A cabinet is a gateway for the names rtu-12-*, and some keys.
type cabinet struct {
	*group
	inside *group
	ctx    context.Context
	admin  *identity
	// near and direct are one controller by either path. Its own rights are wider than the gateway's.
	near, direct *identity
}

func TestAGatewayInACabinet(t *testing.T) {
	g := startGroup(t, 3, true)
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	defer cancel()
	c := &cabinet{group: g, ctx: ctx, admin: g.identity("client")}
	c.inside = g.behind("gw-12", "--gateway-for", "rtu-12-", "--write", "sub/12/", "--read", "setpoints/")
	c.direct = g.issue("rtu-12-a", "--write", "sub/", "--read", "setpoints/", "--read", "b/")
	c.near = c.inside.identity("rtu-12-a")
	must(c.admin.etcd.Put(ctx, secretKey, secretValue))

	t.Run("a client needs both its rights and the gateway's", c.bothRights)
	t.Run("leases, trails and top name the client", c.names)
	t.Run("a client with all rights is told no untruth", c.allRights)
	t.Run("its clients are listed", c.listed)
	t.Run("another name is sent away", c.otherName)
	t.Run("a thief of its key gets no more", c.thief)
	t.Run("only a gateway may link", c.noGateway)
	t.Run("it passes a signed list on", c.passesList)
	t.Run("a client is revoked", c.revokeClient)
	t.Run("its keys are renewed and damaged", c.keys)
	t.Run("it is revoked", c.revokeGateway)
}

func (c *cabinet) bothRights(t *testing.T) {
	ctx, etcd := c.ctx, c.near.etcd
	first := must(c.admin.etcd.Put(ctx, "setpoints/12", "49.9")).Header.Revision
	must(etcd.Put(ctx, "sub/12/breaker", "open"))
	if past := <-etcd.Watch(ctx, "setpoints/", clientv3.WithPrefix(), clientv3.WithRev(first)); len(past.Events) != 1 {
		t.Error("its history has", past)
	}
	beyond := <-etcd.Watch(ctx, secretKey)
	refused(t, denied, map[string]error{
		"put": errorOf(etcd.Put(ctx, "sub/13/breaker", "open")), "get": errorOf(etcd.Get(ctx, secretKey)), "watch": beyond.Err(),
		"put with no right of its own": errorOf(etcd.Put(ctx, "setpoints/12", "0")),
	})
	// The lease holds a key beyond the gateway's prefixes, which to revoke it there must not delete.
	lease := must(etcd.Grant(ctx, 600)).ID
	must(c.direct.etcd.Put(ctx, "sub/13/online", "", clientv3.WithLease(lease)))
	if keys := must(etcd.TimeToLive(ctx, lease, clientv3.WithAttachedKeys())).Keys; len(keys) > 0 {
		t.Errorf("it is shown %q", keys)
	}
	refused(t, denied, map[string]error{"revoke": errorOf(etcd.Revoke(ctx, lease))})
	must(c.direct.etcd.Revoke(ctx, lease))
}

func (c *cabinet) allRights(t *testing.T) {
	c.issue("rtu-12-boss", "--all")
	ctx, boss := c.ctx, c.inside.identity("rtu-12-boss").etcd
	own, another := must(boss.Grant(ctx, 600)).ID, must(c.near.etcd.Grant(ctx, 600)).ID
	refused(t, denied, map[string]error{
		"its time": errorOf(boss.TimeToLive(ctx, another)), "revoke": errorOf(boss.Revoke(ctx, another)), "list": errorOf(boss.Leases(ctx)),
		"put": errorOf(boss.Put(ctx, "sub/12/online", "", clientv3.WithLease(another))),
		"txn": errorOf(boss.Txn(ctx).Then(clientv3.OpPut("sub/12/online", "", clientv3.WithLease(another))).Commit()),
	})
	must(boss.KeepAliveOnce(ctx, own))
	must(boss.Revoke(ctx, own))
	must(c.near.etcd.Revoke(ctx, another))
	refused(t, notFound, map[string]error{"its own that has ended": errorOf(boss.KeepAliveOnce(ctx, own)), "another's that has ended": errorOf(boss.Revoke(ctx, another))})
}

func (c *cabinet) names(t *testing.T) {
	lease := must(c.near.etcd.Grant(c.ctx, 600)).ID
	must(c.direct.etcd.KeepAliveOnce(c.ctx, lease))
	c.issue("rtu-12-b", "--write", "sub/12/")
	refused(t, notFound, map[string]error{"a neighbour's renewal": errorOf(c.inside.identity("rtu-12-b").etcd.KeepAliveOnce(c.ctx, lease))})

	must(c.admin.output("audit", "enable", "sub/12/"))
	must(c.near.etcd.Put(c.ctx, "sub/12/tap", "3"))
	if trail := must(c.admin.output("audit", "sub/12/tap")); !strings.Contains(trail, "rtu-12-a") || !strings.Contains(trail, "127.0.0.1") {
		t.Error("the trail has", trail)
	}
	ctx, stop := context.WithCancel(c.ctx)
	defer stop()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			c.near.etcd.Get(ctx, "sub/12/tap")
		}
	}()
	eventually(t, func(context.Context) error {
		return says(errors.New(must(c.admin.output("top", "--for", "300ms"))), "rtu-12-a")
	})
	guarded := c.behind("gw-room").identity("client")
	eventually(t, func(context.Context) error {
		return says(errors.New(must(guarded.output("top", "--for", "10ms"))), "at 1 of 1 gateways")
	})
}

func (c *cabinet) listed(t *testing.T) {
	c.issue("rtu-12-behind", "--write", "sub/12/")
	behind := c.inside.identity("rtu-12-behind")
	eventually(t, func(ctx context.Context) error {
		behind.etcd.Get(ctx, "sub/12/tap")
		output, err := keelhaul("cert", "list", "--connected", "--dir", c.Dir())
		return errors.Join(err, says(errors.New(output), "rtu-12-behind"))
	})
	thief := v1.NewGatewaysClient(c.dial(0, c.identity("gw-12").tls))
	refused(t, "no census", map[string]error{"a report that nobody asked for": errorOf(thief.Report(c.ctx, &v1.ReportRequest{Last: true}))})
}

func (c *cabinet) otherName(t *testing.T) {
	c.issue("rtu-13-a", "--write", "sub/12/")
	stranger := c.inside.identity("rtu-13-a")
	refused(t, "and not for rtu-13-a", map[string]error{
		"put": stranger.post(c.ctx, "/keelhaul/v1/put", `{"key": "sub/12/x", "value": "1"}`),
	})
}

// A link is the protocol of gateways, as a thief would speak it.
type link struct {
	v1.Gateways_LinkClient
	beat    uint64
	changes []byte
	lane    lane.Lane
}

func (c *cabinet) link(name string) *link {
	l := &link{Gateways_LinkClient: must(v1.NewGatewaysClient(c.dial(0, c.identity(name).tls)).Link(c.ctx))}
	l.Send(&v1.Upward{Version: v1.LinkVersion})
	return l
}

func (l *link) hear() *v1.Downward {
	m := must(l.Recv())
	if m.Slices != nil {
		must(l.lane.Take(m.Slices, time.Now()))
		answer, _ := l.lane.Cut(time.Now())
		l.Send(&v1.Upward{Slices: answer})
	}
	sliced, _ := l.lane.Claim(lane.Changes)
	for _, outcome := range m.Outcomes {
		if outcome.Sliced {
			outcome.Wrapped, _ = l.lane.Claim(outcome.Id)
		}
	}
	for _, piece := range append(m.Changes, sliced) {
		l.changes = append(l.changes, piece...)
	}
	l.beat = m.Beat
	return m
}

// ask tries until it gets a response.
func (l *link) ask(name string, owner kvapi.Owner, wrapped []byte) (response *v1.Response, _ error) {
	for began := time.Now(); time.Since(began) < patience; {
		l.Send(&v1.Upward{Echo: l.beat, Permit: 3000, Envelopes: []*v1.Envelope{{Id: 2, Name: name, Owner: uint64(owner), Wrapped: wrapped, Life: 3000, Left: 3000}}})
		m := l.hear()
		for ; len(m.Outcomes) == 0; m = l.hear() {
		}
		if outcome := m.Outcomes[0]; outcome.Fate == v1.Fate_FATE_ANSWERED {
			response = must(v1.UnwrapResponse(outcome.Wrapped, wrapped))
			return response, response.Err()
		} else if strings.Contains(outcome.Reason, "damaged") {
			return nil, errors.New(outcome.Reason)
		}
	}
	return nil, errors.New("it was never answered")
}

func (c *cabinet) thief(t *testing.T) {
	l, everything := c.link("gw-12"), new(sieve.Sieve)
	everything.Add(sieve.MarkOf("", ""))
	l.Send(&v1.Upward{Marks: &v1.Marks{Fresh: true, Whole: everything[:], Sum: everything.Sum()}})
	as := func(name string, request *v1.Request) error {
		return errorOf(l.ask(name, kvapi.OwnerOf(name).WithAllRights(), v1.WrapRequest(request)))
	}
	itself := func(request *v1.Request) (*v1.Response, error) { return l.ask("", 0, v1.WrapRequest(request)) }
	put := func(key string) *v1.Request {
		return &v1.Request{Op: &v1.Request_Put{Put: &v1.PutRequest{Key: []byte(key), Value: []byte("the thief's")}}}
	}
	read := &v1.Request{Op: &v1.Request_Range{Range: &v1.RangeRequest{Key: []byte(secretKey)}}}
	revoke := &v1.Request{Op: &v1.Request_LeaseRevoke{LeaseRevoke: &v1.LeaseRevokeRequest{Id: int64(must(c.admin.etcd.Grant(c.ctx, 600)).ID)}}}
	first := must(c.admin.etcd.Put(c.ctx, "setpoints/12", "50.0")).Header.Revision
	refused(t, denied, map[string]error{
		"a name that is not its own":  as("client", put("sub/12/x")),
		"another prefix":              as("rtu-12-a", put("sub/13/x")),
		"a prefix that it only reads": as("rtu-12-a", put("setpoints/12")),
		"a read":                      as("rtu-12-a", read),
		"maintenance":                 as("rtu-12-a", &v1.Request{Op: &v1.Request_Compact{Compact: &v1.CompactRequest{Revision: first}}}),
		"all history, as a client":    as("rtu-12-a", &v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{Key: []byte{0}, RangeEnd: []byte{0}}}}),
		"a read of its own":           errorOf(itself(read)),
		"a write of its own":          errorOf(itself(put("sub/12/x"))),
		"a forged list":               errorOf(itself(&v1.Request{Op: &v1.Request_Revocations{Revocations: &v1.RevocationsRequest{Replacement: []byte("none")}}})),
	})
	refused(t, notFound, map[string]error{"another's lease": errorOf(l.ask("rtu-12-a", kvapi.OwnerOf("rtu-12-a"), v1.WrapRequest(revoke)))})
	refused(t, denied, map[string]error{"another's lease, with a claim of all rights": as("rtu-12-a", revoke)})
	refused(t, "damaged", map[string]error{
		"another's owner": errorOf(l.ask("rtu-12-a", kvapi.OwnerOf("client"), v1.WrapRequest(revoke))),
		"no owner":        errorOf(l.ask("rtu-12-a", 0, v1.WrapRequest(revoke))),
		"a label":         errorOf(l.ask("rtu-12-a", kvapi.OwnerOf("rtu-12-a"), kvapi.WithLabel(v1.WrapRequest(put("sub/12/x")), &v1.AuditLabel{Name: []byte("client")}))),
	})

	flood, stop := context.WithCancel(c.ctx)
	var last error
	for gateways, i := v1.NewGatewaysClient(c.dial(1, c.identity("gw-12").tls)), 0; i < 100 && last == nil; i++ {
		another := must(gateways.Link(flood))
		another.Send(&v1.Upward{Version: v1.LinkVersion})
		last = errorOf(another.Recv())
	}
	stop()
	refused(t, "too many gateways", map[string]error{"a hundred links": last})

	must(c.admin.etcd.Put(c.ctx, secretKey, secretValue))
	must(c.admin.etcd.Put(c.ctx, "setpoints/12", "the last"))
	history := must(itself(&v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{Key: []byte{0}, RangeEnd: []byte{0}, StartRevision: first, PrevKv: true}}}))
	for !strings.Contains(string(l.changes), "the last") {
		l.hear()
	}
	for what, text := range map[string]string{"history": fmt.Sprint(history), "the feed": string(l.changes)} {
		if strings.Contains(text, secretKey) || strings.Contains(text, secretValue) || !strings.Contains(text, "the last") {
			t.Errorf("%s has %q", what, text)
		}
	}
}

func (c *cabinet) noGateway(t *testing.T) {
	refused(t, "not a gateway's certificate", map[string]error{
		"a client": errorOf(c.link("rtu-12-a").Recv()), "all rights": errorOf(c.link("client").Recv()),
		"a judgement": errorOf(v1.NewGatewaysClient(c.dial(0, c.admin.tls)).Judge(c.ctx, new(v1.JudgeRequest))),
	})
	refused(t, "cannot be a gateway's host", map[string]error{
		"a replica's name": errors.New(fmt.Sprint(keelhaul("cert", "issue", "gw-13", "--dir", c.Dir(), "--gateway-for-all", "--all", "--host", "r1.peer.keelhaul.invalid"))),
	})
}

func (c *cabinet) passesList(t *testing.T) {
	authority := must(config.OpenAuthority(c.Dir()))
	list := must(authority.Revoke(map[string]uint64{"rtu-lost": 7}))
	eventually(t, func(ctx context.Context) error {
		return errorOf(v1.NewKeelhaulClient(c.inside.dial(0, c.near.tls)).Revoke(ctx, &v1.Revocations{List: list.Signed}))
	})
	eventually(t, func(ctx context.Context) error {
		stored, err := v1.NewKeelhaulClient(c.dial(1, c.admin.tls)).Revoke(ctx, new(v1.Revocations))
		if err == nil && !must(authority.Verify(stored.List)).Covers(list) {
			t.Error("the group lacks it")
		}
		return err
	})
}

func (c *cabinet) revokeClient(t *testing.T) {
	c.issue("rtu-12-c", "--write", "sub/12/")
	lost := c.inside.identity("rtu-12-c")
	must(lost.etcd.Put(c.ctx, "sub/12/c", "1"))
	c.cert("revoke", "rtu-12-c")
	refused(t, "revoked", map[string]error{"put": lost.post(c.ctx, "/keelhaul/v1/put", `{"key": "sub/12/c", "value": "2"}`)})
}

func (c *cabinet) keys(t *testing.T) {
	gateway := c.inside.through
	worker := gateway.Worker()
	c.cert("renew", "gw-12")
	time.Sleep(2 * time.Second) // in which it reads its keys again
	c.cert("revoke", "gw-12", "--old")
	put := func(ctx context.Context) error { return errorOf(c.near.etcd.Put(ctx, "sub/12/breaker", "closed")) }
	if eventually(t, put); gateway.Worker() != worker {
		t.Error("a renewal has cost a restart")
	}
	restart := gateway.Kill()
	if err := os.WriteFile(filepath.Join(c.Dir(), "keys", "gw-12", "client.key"), []byte("rot"), 0o600); err != nil {
		t.Fatal(err)
	}
	restart()
	eventually(t, put)
}

func (c *cabinet) revokeGateway(t *testing.T) {
	c.cert("revoke", "gw-12")
	eventually(t, func(context.Context) error {
		return says(errors.New(cluster.ReadReason(c.inside.through.Endpoint)), "revoked")
	})
	if err := says(c.near.post(c.ctx, "/keelhaul/v1/put", `{"key": "sub/12/late", "value": "1"}`), "error"); err != nil {
		t.Error(err)
	}
	if got := must(c.direct.etcd.Get(c.ctx, "sub/12/late")); got.Count != 0 {
		t.Error("it has written", got)
	}
}
