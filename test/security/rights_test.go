package security

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/frontend/etcdapi/queuepb"
	"github.com/keelhaul/keelhaul/internal/frontend/httpapi"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const (
	denied   = "permission denied"
	notFound = "lease not found"

	secretKey, secretValue = "b/kiln-setpoint", "nine-hundred-degrees"
)

// A scene is nine replicas in which Alice tries to get at what is Bob's.
type scene struct {
	*group
	ctx               context.Context
	alice, bob, admin *identity
	// lease is Bob's, and holds his secret key.
	lease clientv3.LeaseID
}

func TestEachWayIn(t *testing.T) {
	t.Setenv("KEELHAUL_PROFILE", "1")
	s := newScene(t, startGroup(t, 9, true))
	s.asAClient(t)
	t.Run("as a peer", s.asPeer)
	t.Run("the HTTP port and the logs", s.site)
	t.Run("a replica's files", s.replicaFiles)
}

func TestEachWayInThroughAGateway(t *testing.T) {
	newScene(t, startGroup(t, 3, true).behind("gw")).asAClient(t)
}

// newScene checks at the test's end that Bob has lost nothing.
func newScene(t *testing.T, g *group) *scene {
	ctx, cancel := context.WithTimeout(context.Background(), 3*patience)
	s := &scene{group: g, ctx: ctx, admin: g.identity("client")}
	s.alice, s.bob = g.issue("alice", "--write", "a/", "--read", "public/"), g.issue("bob", "--write", "b/")
	s.lease = must(s.bob.etcd.Grant(ctx, 600)).ID
	written := must(s.bob.etcd.Put(ctx, secretKey, secretValue, clientv3.WithLease(s.lease)))
	must(s.admin.etcd.Put(ctx, "public/tariff", "7"))
	t.Cleanup(func() {
		defer cancel()
		got := must(s.bob.etcd.Get(ctx, "b/", clientv3.WithPrefix()))
		if len(got.Kvs) != 1 || got.Kvs[0].ModRevision != written.Header.Revision || !timeline.IsFirst(got.Header.RaftTerm, uint64(got.Header.Revision)) {
			t.Errorf("Bob is left with %v", got)
		}
	})
	return s
}

func (s *scene) asAClient(t *testing.T) {
	t.Run("her own", s.ownKeys)
	t.Run("keys", s.keys)
	t.Run("transactions", s.transactions)
	t.Run("watches", s.watches)
	t.Run("leases", s.leases)
	t.Run("sessions", s.sessions)
	t.Run("locks and elections", s.queues)
	t.Run("maintenance", s.maintenance)
	t.Run("odd encodings", s.encodings)
	t.Run("etcd's JSON", s.gateway)
	t.Run("the HTTP API", s.httpAPI)
	t.Run("the command line", s.commandLine)
	t.Run("without a client's certificate", s.strangers)
	t.Run("made-up stamps", s.stamps)
}

func (s *scene) ownKeys(t *testing.T) {
	ctx, etcd, own := s.ctx, s.alice.etcd, s.alice.own
	events := etcd.Watch(ctx, "a/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	<-events
	session := must(concurrency.NewSession(etcd))
	defer session.Close()
	mutex := concurrency.NewMutex(session, "a/mutex")
	lock, err := own.Lock(ctx, "a/lock", client.LockOptions{})
	if err := errors.Join(err, mutex.Lock(ctx), mutex.Unlock(ctx),
		errorOf(own.Add(ctx, "a/count", 1)), errorOf(own.Get(ctx, "public/tariff")),
		errorOf(etcd.KeepAliveOnce(ctx, session.Lease())), errorOf(etcd.MemberList(ctx)), errorOf(etcd.Status(ctx, s.Endpoints()[0])),
		errorOf(etcd.Txn(ctx).If(clientv3.Compare(clientv3.Value("public/tariff"), "=", "7")).Then(clientv3.OpPut("a/x", "1")).Commit()),
		errorOf(etcd.Delete(ctx, "a/x", clientv3.WithPrefix(), clientv3.WithPrevKV())),
		s.alice.command("put", "a/y", "1"), s.alice.command("get", "--prefix", "public/"), s.alice.command("epochs"),
	); err != nil {
		t.Fatal(err)
	}
	if response := <-events; len(response.Events) == 0 {
		t.Error(response)
	}
	lock.Unlock(ctx)
}

func (s *scene) keys(t *testing.T) {
	ctx, etcd, own := s.ctx, s.alice.etcd, s.alice.own
	refused(t, denied, map[string]error{
		"get":                 errorOf(etcd.Get(ctx, secretKey)),
		"get a missing key":   errorOf(etcd.Get(ctx, "b/missing")),
		"get the past":        errorOf(etcd.Get(ctx, secretKey, clientv3.WithRev(2))),
		"count":               errorOf(etcd.Get(ctx, "b/", clientv3.WithPrefix(), clientv3.WithCountOnly())),
		"range from her own":  errorOf(etcd.Get(ctx, "a/", clientv3.WithRange("c"))),
		"range one too far":   errorOf(etcd.Get(ctx, "a/", clientv3.WithRange("a0\x00"))),
		"range with no end":   errorOf(etcd.Get(ctx, "a/", clientv3.WithFromKey())),
		"range of everything": errorOf(etcd.Get(ctx, "", clientv3.WithPrefix())),
		"range as a stream":   errorOf(clientv3.GetStreamToGetResponse(must(etcd.GetStream(ctx, "b/", clientv3.WithPrefix())))),
		"put":                 errorOf(etcd.Put(ctx, secretKey, "0")),
		"put for prev_kv":     errorOf(etcd.Put(ctx, secretKey, "", clientv3.WithPrevKV(), clientv3.WithIgnoreValue())),
		"put where she reads": errorOf(etcd.Put(ctx, "public/tariff", "0")),
		"delete for prev_kv":  errorOf(etcd.Delete(ctx, secretKey, clientv3.WithPrevKV())),
		"delete with no end":  errorOf(etcd.Delete(ctx, "a/", clientv3.WithFromKey())),
		"our get":             errorOf(own.Get(ctx, secretKey)),
		"our put":             errorOf(own.Put(ctx, secretKey, nil)),
		"our counter":         errorOf(own.Add(ctx, "b/count", 0)),
		"our history":         errorOf(own.Ask(ctx, &v1.Request{Op: &v1.Request_History{History: &v1.HistoryRequest{Key: []byte(secretKey), StartRevision: 1}}})),
	})
}

func (s *scene) transactions(t *testing.T) {
	txn := func(op clientv3.Op) error { return errorOf(s.alice.etcd.Do(s.ctx, op)) }
	ops := func(op clientv3.Op) []clientv3.Op { return []clientv3.Op{clientv3.OpGet("a/x"), op} }
	guess := []clientv3.Cmp{clientv3.Compare(clientv3.Value(secretKey), ">", "m")}
	wide := []clientv3.Cmp{clientv3.Compare(clientv3.Version("a/"), ">", 0).WithRange("c")}
	refused(t, denied, map[string]error{
		"compare":             txn(clientv3.OpTxn(guess, nil, nil)),
		"compare a range":     txn(clientv3.OpTxn(wide, nil, nil)),
		"nested compare":      txn(clientv3.OpTxn(nil, ops(clientv3.OpTxn(guess, nil, nil)), nil)),
		"get":                 txn(clientv3.OpTxn(nil, ops(clientv3.OpGet(secretKey)), nil)),
		"in the other branch": txn(clientv3.OpTxn(nil, nil, ops(clientv3.OpPut(secretKey, "0")))),
		"nested delete":       txn(clientv3.OpTxn(nil, ops(clientv3.OpTxn(nil, ops(clientv3.OpDelete(secretKey)), nil)), nil)),
		"counter":             errorOf(s.alice.own.Do(s.ctx, client.Txn(client.Add("b/count", 1)))),
	})
}

func firstOfWatch(ctx context.Context, c *client.Client, span client.Span) error {
	for _, err := range c.Watch(ctx, span, client.Stamp{Epoch: 1, Index: 1}) {
		return err
	}
	return nil
}

func (s *scene) watches(t *testing.T) {
	watch := func(key string, options ...clientv3.OpOption) error {
		response := <-s.alice.etcd.Watch(s.ctx, key, append(options, clientv3.WithRev(1))...)
		return response.Err()
	}
	refused(t, denied, map[string]error{
		"key":         watch(secretKey),
		"with no end": watch("a/", clientv3.WithFromKey()),
		"everything":  watch("", clientv3.WithPrefix()),
		"our watch":   firstOfWatch(s.ctx, s.alice.own, client.Prefix("b/")),
	})
}

func (s *scene) leases(t *testing.T) {
	ctx, etcd, own := s.ctx, s.alice.etcd, s.alice.own
	refused(t, notFound, map[string]error{
		"revoke":          errorOf(etcd.Revoke(ctx, s.lease)),
		"renew":           errorOf(etcd.KeepAliveOnce(ctx, s.lease)),
		"attach":          errorOf(etcd.Put(ctx, "a/x", "", clientv3.WithLease(s.lease))),
		"attach in a txn": errorOf(etcd.Txn(ctx).Then(clientv3.OpPut("a/x", "", clientv3.WithLease(s.lease))).Commit()),
		"our revoke":      errorOf(own.Do(ctx, client.RevokeLease(client.LeaseID(s.lease)))),
		"our renew":       errorOf(own.Do(ctx, client.RenewLease(client.LeaseID(s.lease)))),
		"our inspection":  errorOf(own.Do(ctx, client.InspectLease(client.LeaseID(s.lease)))),
	})
	refused(t, denied, map[string]error{
		"grant of his id":   errorOf(pb.NewLeaseClient(s.dial(1, s.alice.tls)).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: int64(s.lease), TTL: 5})),
		"grant by a reader": errorOf(s.issue("reader", "--read-all-keys").etcd.Grant(ctx, 5)),
	})
	if left := must(etcd.TimeToLive(ctx, s.lease, clientv3.WithAttachedKeys())); left.TTL != -1 || len(left.Keys) > 0 {
		t.Error("time to live: ", left)
	}

	hers := must(etcd.Grant(ctx, 600)).ID
	must(etcd.Put(ctx, "a/held", "", clientv3.WithLease(hers)))
	s.cert("renew", "alice", "--write", "c/")
	must(s.identity("alice").etcd.Put(ctx, "c/held", "", clientv3.WithLease(hers)))
	s.cert("renew", "alice", "--write", "a/", "--read", "public/")
	if keys := must(etcd.TimeToLive(ctx, hers, clientv3.WithAttachedKeys())).Keys; len(keys) != 1 || string(keys[0]) != "a/held" {
		t.Errorf("her lease shows her %q", keys)
	}
	// It stays hers when somebody with all rights renews it.
	must(s.admin.etcd.KeepAliveOnce(ctx, hers))
	listed := must(etcd.Leases(ctx)).Leases
	if !slices.Contains(listed, clientv3.LeaseStatus{ID: hers}) || slices.Contains(listed, clientv3.LeaseStatus{ID: s.lease}) {
		t.Error("she is shown ", listed)
	}
}

func (s *scene) do(id *identity, request *v1.Request) *v1.Response {
	return s.doWrapped(id, v1.WrapRequest(request))
}

func (s *scene) doWrapped(id *identity, wrapped []byte) (response *v1.Response) {
	api := v1.NewKeelhaulClient(s.dial(2, id.tls))
	eventually(s.t, func(ctx context.Context) error {
		replies, err := api.Do(ctx, &v1.Call{Wrapped: wrapped})
		if err == nil {
			response, err = v1.UnwrapResponse(replies.Replies[0].Wrapped, wrapped)
		}
		return err
	})
	return response
}

func (s *scene) sessions(t *testing.T) {
	opened := s.do(s.bob, &v1.Request{Op: &v1.Request_SessionOpen{SessionOpen: &v1.SessionOpenRequest{}}})
	id, epoch := opened.GetSessionOpen().GetId(), opened.GetHeader().GetEpoch()
	write := func(key string, sequence uint64) *v1.Request {
		return &v1.Request{
			Session: &v1.Session{Id: id, Epoch: epoch, Sequence: sequence, AnsweredBelow: sequence},
			Op:      &v1.Request_DeleteRange{DeleteRange: &v1.DeleteRangeRequest{Key: []byte(key)}},
		}
	}
	// Either would make Bob's next write fail.
	refused(t, "session has ended", map[string]error{"write in his session": s.do(s.alice, write("a/x", 1000)).Err()})
	s.do(s.alice, &v1.Request{Op: &v1.Request_SessionClose{SessionClose: &v1.SessionCloseRequest{Id: id, Epoch: epoch}}})
	if err := s.do(s.bob, write("b/missing", 1)).Err(); err != nil {
		t.Error("Bob: ", err)
	}
}

func (s *scene) queues(t *testing.T) {
	conn := s.dial(3, s.alice.tls)
	hers, his := int64(must(s.alice.etcd.Grant(s.ctx, 600)).ID), []byte(secretKey)
	leader := &queuepb.ProclaimRequest{Leader: &queuepb.LeaderKey{Key: his, Rev: 2}}
	observer := must(conn.NewStream(s.ctx, &grpc.StreamDesc{ServerStreams: true}, "/v3electionpb.Election/Observe"))
	observer.SendMsg(&queuepb.LeaderRequest{Name: []byte("b")})
	acquire := func(r *v1.AcquireRequest) error {
		return s.do(s.alice, &v1.Request{Op: &v1.Request_Acquire{Acquire: r}}).Err()
	}
	refused(t, denied, map[string]error{
		"lock":     conn.Invoke(s.ctx, "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("b"), Lease: hers}, &queuepb.LockResponse{}),
		"unlock":   conn.Invoke(s.ctx, "/v3lockpb.Lock/Unlock", &queuepb.UnlockRequest{Key: his}, &queuepb.Done{}),
		"campaign": conn.Invoke(s.ctx, "/v3electionpb.Election/Campaign", &queuepb.JoinRequest{Name: []byte("b"), Lease: hers}, &queuepb.CampaignResponse{}),
		"leader":   conn.Invoke(s.ctx, "/v3electionpb.Election/Leader", &queuepb.LeaderRequest{Name: []byte("b")}, &queuepb.LeaderResponse{}),
		"proclaim": conn.Invoke(s.ctx, "/v3electionpb.Election/Proclaim", leader, &queuepb.Done{}),
		"resign":   conn.Invoke(s.ctx, "/v3electionpb.Election/Resign", leader, &queuepb.Done{}),
		"observe":  observer.RecvMsg(&queuepb.LeaderResponse{}),
		"our lock": errorOf(s.alice.own.TryLock(s.ctx, "b/lock", client.LockOptions{})),
		"who":      errorOf(s.alice.own.Leader(s.ctx, "b/lock")),
		"release":  s.do(s.alice, &v1.Request{Op: &v1.Request_Release{Release: &v1.ReleaseRequest{Key: []byte("b/1")}}}).Err(),
		"look":     acquire(&v1.AcquireRequest{Name: []byte("b"), Step: v1.AcquireStep_ACQUIRE_STEP_LOOK}),
		"read":     acquire(&v1.AcquireRequest{Name: []byte("a"), IfNew: []*v1.RangeRequest{v1.QueueFront([]byte("b"))}}),
	})
	refused(t, notFound, map[string]error{
		"lock with his lease": conn.Invoke(s.ctx, "/v3lockpb.Lock/Lock", &queuepb.JoinRequest{Name: []byte("a"), Lease: int64(s.lease)}, &queuepb.LockResponse{}),
	})
}

func (s *scene) maintenance(t *testing.T) {
	ctx, conn := s.ctx, s.dial(5, s.alice.tls)
	api := pb.NewMaintenanceClient(conn)
	refused(t, denied, map[string]error{
		"compact":     errorOf(s.alice.etcd.Compact(ctx, 2)),
		"hash":        errorOf(api.Hash(ctx, &pb.HashRequest{})),
		"hash of kv":  errorOf(api.HashKV(ctx, &pb.HashKVRequest{})),
		"defragment":  errorOf(api.Defragment(ctx, &pb.DefragmentRequest{})),
		"snapshot":    errorOf(must(api.Snapshot(ctx, &pb.SnapshotRequest{})).Recv()),
		"mirror":      s.do(s.alice, &v1.Request{Op: &v1.Request_Mirror{Mirror: &v1.MirrorRequest{}}}).Err(),
		"backup":      s.do(s.alice, &v1.Request{Op: &v1.Request_Backup{Backup: &v1.BackupRequest{}}}).Err(),
		"restore":     s.do(s.alice, &v1.Request{Op: &v1.Request_Restore{Restore: &v1.RestoreRequest{Id: 1, Step: &v1.RestoreRequest_Begin{Begin: &v1.Summary{}}}}}).Err(),
		"revocations": errorOf(v1.NewKeelhaulClient(conn).Revoke(ctx, &v1.Revocations{})),
	})
	refused(t, "not signed by this group's authority", map[string]error{
		"a forged list": errorOf(v1.NewKeelhaulClient(s.dial(5, s.admin.tls)).Revoke(ctx, &v1.Revocations{List: []byte("\x01x\x03bob\x09")})),
	})
	refused(t, "malformed", map[string]error{
		"a replica's votes": s.do(s.admin, &v1.Request{Op: &v1.Request_ExpiryVotes{ExpiryVotes: &v1.ExpiryVotes{Epoch: 1}}}).Err(),
		"a replica's list":  s.do(s.admin, &v1.Request{Op: &v1.Request_Revocations{Revocations: &v1.RevocationsRequest{Replacement: []byte("x")}}}).Err(),
	})
}

// Protocol buffers let a field come twice. The last counts, and a check might see only the first.
func (s *scene) encodings(t *testing.T) {
	twice := func(first, second []byte) error {
		body := append([]byte{2<<3 | 2, byte(len(first) + len(second))}, append(first, second...)...)
		checksum := checksum.Of(body)
		return s.doWrapped(s.alice, append(body, checksum[:]...)).Err()
	}
	encoded := func(r *v1.RangeRequest) []byte { return must(r.MarshalVT()) }
	refused(t, denied, map[string]error{
		"two keys": twice(encoded(&v1.RangeRequest{Key: []byte("a/x")}), encoded(&v1.RangeRequest{Key: []byte(secretKey)})),
		"two ends": twice(encoded(&v1.RangeRequest{Key: []byte("a/"), RangeEnd: []byte("a0")}), encoded(&v1.RangeRequest{RangeEnd: []byte("c")})),
	})
}

func (s *scene) gateway(t *testing.T) {
	key, lease := fmt.Sprintf(`{"key":%q}`, base64.StdEncoding.EncodeToString([]byte(secretKey))), fmt.Sprintf(`{"ID":"%d"}`, s.lease)
	for _, try := range [][3]string{
		{"/v3/kv/range", key, denied},
		{"/v3beta/kv/range", key, denied},
		{"/v3/kv/put", key, denied},
		{"/v3/kv/deleterange", key, denied},
		{"/v3/kv/txn", `{"compare":[` + key + `]}`, denied},
		{"/v3/kv/compaction", `{"revision":2}`, denied},
		{"/v3/watch", `{"create_request":` + key + `}`, denied},
		{"/v3/lock/unlock", key, denied},
		{"/v3/election/observe", `{"name":"Yg=="}`, denied},
		{"/v3/maintenance/hash", `{}`, denied},
		{"/v3/maintenance/snapshot", `{}`, denied},
		{"/v3/lease/revoke", lease, notFound},
		{"/v3/kv/lease/revoke", lease, notFound},
		{"/v3/lease/timetolive", lease, `"TTL":"-1"`},
		{"/v3/lease/keepalive", lease, lease[1:] + "}"}, // and no TTL
		{"/v3/kv/range", `{"key":"cHVibGljL3RhcmlmZg=="}`, `"value":"Nw=="`},
	} {
		refused(t, try[2], map[string]error{try[0]: s.alice.post(s.ctx, try[0], try[1])})
	}
}

func (s *scene) httpAPI(t *testing.T) {
	must(s.bob.own.Do(s.ctx, client.Delete("b/missing").Once("his", 1)))
	his := strings.NewReplacer("KEY", fmt.Sprintf(`"key":%q`, secretKey), "LEASE", fmt.Sprintf(`"lease":%d`, s.lease),
		"HERS", fmt.Sprintf(`"lease":%d`, must(s.alice.etcd.Grant(s.ctx, 600)).ID))
	for _, try := range [][3]string{
		{"get", `{KEY}`, denied},
		{"get", `{"key":"a/x",KEY}`, "given twice"},
		{"list", `{"prefix":""}`, denied},
		{"list", `{"prefix":"","after_key":"a/"}`, denied},
		{"watch", `{KEY}`, denied},
		{"watch", `{"prefix":"","after":{"epoch":1,"index":1}}`, denied},
		{"put", `{KEY,"value":""}`, denied},
		{"add", `{"key":"public/tariff","delta":1}`, denied},
		{"delete", `{"prefix":"b"}`, denied},
		{"compare-and-set", `{KEY,"modified":1,"value":""}`, denied},
		{"put", `{"key":"a/x","value":"","fence":{KEY,"token":2}}`, denied},
		{"lease/renew", `{HERS,"fence":{KEY,"token":2}}`, denied},
		{"put-many", `{"put":[{"key":"a/x","value":""},{KEY,"value":""}]}`, denied},
		{"put-many", `{"delete":[{"key":"a/x"},{KEY}]}`, denied},
		{"put-many", `{"delete":[{"key":"a/x"}],"if":[{KEY,"modified":1}]}`, denied},
		{"leader", `{"name":"b"}`, denied},
		{"lock", `{"name":"b",HERS}`, denied},
		{"unlock", `{KEY}`, denied},
		{"unlock", `{"name":"b",LEASE}`, denied},
		{"put", `{"key":"a/x","value":"",LEASE}`, notFound},
		{"lock", `{"name":"a/http",LEASE}`, notFound},
		{"lease/renew", `{LEASE}`, notFound},
		{"lease/revoke", `{LEASE}`, notFound},
		{"add", `{"key":"a/count","delta":1,"producer":"his","sequence":2}`, "producer_taken"},
		{"producer/retire", `{"producer":"his"}`, "producer_taken"},
		{"producer/list", `{}`, `"producers":[]`},
		{"get", `{"key":"public/tariff"}`, `"value":"7"`},
		{"watch", `{"prefix":"public/"}`, `"value":"7"`},
		{"lock", `{"name":"a/http",HERS}`, `"held":true`},
	} {
		refused(t, try[2], map[string]error{try[0] + try[1]: s.alice.post(s.ctx, httpapi.Path+try[0], his.Replace(try[1]))})
	}
}

func (s *scene) commandLine(t *testing.T) {
	refused(t, "keelhaul cert list", map[string]error{
		"get":   s.alice.command("get", secretKey),
		"add":   s.alice.command("add", secretKey, "1"),
		"watch": s.alice.command("watch", secretKey),
	})
	refused(t, denied, map[string]error{"backup": s.alice.command("backup", filepath.Join(t.TempDir(), "stolen"))})
	nightly, saved := s.issue("nightly", "--read-all-keys"), filepath.Join(t.TempDir(), "saved")
	if err := nightly.command("backup", saved); err != nil {
		t.Error(err)
	}
	refused(t, denied, map[string]error{
		"a reader's restore": nightly.command("restore", saved, "--replace"),
		"another's prefix":   s.alice.command("restore", saved, "--prefix", "b/", "--dry-run"),
	})
	for words, args := range map[string][]string{
		"has a certificate already": {"issue", "bob", "--write", "a/"},
		"cannot be a client's name": {"issue", "r3", "--all"},
		"use up to 64 letters":      {"issue", "../authority", "--all"},
		"no certificate has been":   {"revoke", "nobody"},
	} {
		if output, err := keelhaul(append([]string{"cert", "--dir", s.Dir()}, args...)...); err == nil || !strings.Contains(output, words) {
			t.Error(args, output)
		}
	}
	if list := s.cert("list"); !strings.Contains(list, `write "a/", read "public/"`) {
		t.Error(list)
	}
}

func (s *scene) strangers(t *testing.T) {
	showing := func(certificate *tls.Certificate) *tls.Config {
		return &tls.Config{RootCAs: s.alice.tls.RootCAs, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate, nil }}
	}
	handshake := func(certificate *tls.Certificate) error {
		conn := must(tls.Dial("tcp", s.Endpoints()[0], showing(certificate)))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		return errorOf(conn.Read(make([]byte, 1)))
	}
	get := func(conn *grpc.ClientConn) error {
		defer conn.Close()
		return errorOf(pb.NewKVClient(conn).Range(s.ctx, &pb.RangeRequest{Key: []byte(secretKey)}))
	}
	other := t.TempDir()
	must(keelhaul("init", "--dir", other, "--replicas", "1", "--secure-clients"))
	foreign := must(tls.LoadX509KeyPair(other+"/keys/client/client.crt", other+"/keys/client/client.key"))
	plain := must(grpc.NewClient(s.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials())))

	refused(t, "certificate required", map[string]error{"none": handshake(&tls.Certificate{})})
	refused(t, "bad certificate", map[string]error{"another group's": handshake(&foreign)})
	refused(t, "bad certificate", map[string]error{"a server's": handshake(&s.Replica(1).ServerCertificate)})
	refused(t, denied, map[string]error{"a peer's": get(s.dial(0, showing(&s.Replica(1).PeerCertificate)))})
	refused(t, "Unavailable", map[string]error{"plain text": get(plain)})
	withoutTLS := must(client.New(client.Config{Endpoints: s.Endpoints()[:1], Timeout: 3 * time.Second}))
	defer withoutTLS.Close()
	refused(t, "needs TLS", map[string]error{"our own client in plain text": errorOf(withoutTLS.Get(s.t.Context(), "k"))})
	refused(t, "needs TLS", map[string]error{"plain JSON": errors.New(string(fetch("http://" + s.Endpoints()[0] + "/version")))})
}

func (s *scene) asPeer(t *testing.T) {
	// A replica sends a byte to a peer as soon as it has let it in.
	knock := func(certificate tls.Certificate) error {
		conn := must(tls.Dial("tcp", s.Replica(0).Listen.Peer, &tls.Config{
			RootCAs: s.admin.tls.RootCAs, ServerName: transport.CertificateName(0), Certificates: []tls.Certificate{certificate},
			NextProtos: []string{format.Link("relay")},
		}))
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		return errorOf(conn.Read(make([]byte, 1)))
	}
	if err := knock(s.Replica(8).PeerCertificate); err != nil {
		t.Fatal("a real peer: ", err)
	}
	refused(t, "bad certificate", map[string]error{
		"with all rights":      knock(s.admin.tls.Certificates[0]),
		"with a seat for name": knock(s.issue(transport.CertificateName(1), "--all").tls.Certificates[0]),
	})
}

func (s *scene) stamps(t *testing.T) {
	status := v1.WrapRequest(&v1.Request{Op: &v1.Request_Status{Status: &v1.StatusRequest{}}})
	for seat := range 9 {
		api := v1.NewKeelhaulClient(s.dial(seat, s.admin.tls))
		var real protocol.Seal
		eventually(t, func(ctx context.Context) error {
			replies, err := api.Do(ctx, &v1.Call{Wrapped: status})
			return errors.Join(err, protocol.Decode(replies.GetSeal(), &real))
		})
		for _, forge := range []func(*protocol.Seal){
			func(*protocol.Seal) {},
			func(s *protocol.Seal) { s.Position += 1000 },
			func(s *protocol.Seal) { s.Epoch, s.Ballot = s.Epoch+1, protocol.Ballot{} },
			func(s *protocol.Seal) { s.Hash[0], s.Ballot = ^s.Hash[0], protocol.Ballot{} },
			func(s *protocol.Seal) { s.Index = 1 << 63 },
			func(s *protocol.Seal) { s.Ballot.Era++ },
		} {
			forged := real
			forge(&forged)
			must(api.Present(s.ctx, &v1.PresentRequest{Seal: protocol.Encode(nil, &forged)}))
			guesser := protocol.NewSigner(make([]byte, 32), 9, protocol.Seat(seat))
			guesser.Confirm(&forged)
			must(api.Present(s.ctx, &v1.PresentRequest{Seal: protocol.Encode(nil, &forged)}))
		}
	}
	time.Sleep(time.Second) // for a reset to begin, if there were to be one
	s.awaitServing()
	for _, endpoint := range s.Group.Endpoints() {
		if status := cluster.ReadStatus(endpoint); !status.InFirstEpoch() || status.Resets > 0 {
			t.Errorf("%s: %+v", endpoint, status)
		}
	}
}

func (s *scene) site(t *testing.T) {
	// Damage gives the replica events to report.
	restart := s.Kill(8)
	filepath.WalkDir(s.Replica(8).DataDir, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		os.WriteFile(path, bytes.ReplaceAll(content, []byte("degrees"), []byte("DEGREES")), 0o600)
		return nil
	})
	restart()
	s.awaitServing()
	for _, seat := range []int{0, 8} {
		must(pb.NewKVClient(s.dial(seat, s.bob.tls)).Range(s.ctx, &pb.RangeRequest{Key: []byte(secretKey)}))
		shown := map[string][]byte{"the log": must(os.ReadFile(filepath.Join(s.logs, cluster.Name(seat)+".log")))}
		for _, path := range []string{
			"/", "/status", "/status?detail", "/readyz", "/metrics", "/group", "/v3/kv/range", "/debug/vars", "/debug/pprof/cmdline",
			"/debug/pprof/heap?debug=1", "/debug/pprof/allocs?debug=1", "/debug/pprof/goroutine?debug=1", "/debug/pprof/goroutine?debug=2",
			"/debug/pprof/trace?seconds=0.1",
		} {
			if shown[path] = s.page(seat, path); len(shown[path]) == 0 {
				t.Error(path, " did not answer")
			}
		}
		for where, text := range shown {
			for _, secret := range []string{secretKey[2:], secretValue[:12]} {
				if bytes.Contains(text, []byte(secret)) || bytes.Contains(text, fmt.Appendf(nil, "%x", secret)) {
					t.Errorf("%s shows %s", where, secret)
				}
			}
		}
		// Such a dump has the first words of each call's arguments, which may be anything.
		if bytes.Contains(shown["/debug/pprof/goroutine?debug=2"], []byte("(0x")) {
			t.Error("the port shows arguments")
		}
	}
}

func (s *scene) replicaFiles(t *testing.T) {
	s.cert("renew", "r1")
	s.cert("revoke", "reader")
	dir, authorityKey := filepath.Join(s.Dir(), "keys", "r1"), must(os.ReadFile(filepath.Join(s.Dir(), "authority", "ca.key")))
	var names []string
	for _, entry := range must(os.ReadDir(dir)) {
		name := entry.Name()
		names = append(names, name)
		if bytes.Contains(must(os.ReadFile(filepath.Join(dir, name))), authorityKey) {
			t.Error(name, " has the authority's key")
		}
		if public := strings.HasSuffix(name, ".crt") || name == "revoked"; !public && must(entry.Info()).Mode() != 0o600 {
			t.Error(name, " is not private")
		}
	}
	// The spare copy is encoded, so a search would miss a key in it. It may hold only the files beside it.
	for line := range bytes.Lines(must(os.ReadFile(filepath.Join(dir, "spare")))) {
		var spare struct {
			Serial     uint64
			Host, Path string
			Config     []byte
			Keys       map[string][]byte
		}
		_, body, _ := bytes.Cut(line, []byte(" "))
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&spare); err != nil || !bytes.Equal(spare.Config, must(os.ReadFile(filepath.Join(s.Dir(), "r1.toml")))) {
			t.Error("the spare copy does not have the configuration: ", err)
		}
		for name, content := range spare.Keys {
			if beside, err := os.ReadFile(filepath.Join(dir, name)); err != nil || bytes.Contains(content, authorityKey) || name != "revoked" && !bytes.Equal(content, beside) {
				t.Error("the spare copy has another ", name)
			}
		}
	}
	if want := "ca.crt hash.key peer.crt peer.key revoked secret server.crt server.key spare"; strings.Join(names, " ") != want {
		t.Error(names)
	}
}
