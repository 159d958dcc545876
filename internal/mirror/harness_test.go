package mirror

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// A site is a group without its consensus, and its mirror. It runs in simulated time.
type site struct {
	t *testing.T
	Options
	figures     *Figures
	identities  []age.Identity
	authorities *x509.CertPool
	stop        func()

	mutex    sync.Mutex
	machine  *kv.Machine
	random   *rand.Rand
	sequence uint64
	// writes is the most requests that come before each of the mirror's. tamper may change that.
	writes int
	tamper func(*pb.MirrorRequest)
	// states has what the group held at each cut that it gave out, by the mirror's time and the index.
	states map[[2]int64][]string
	// changes has the true time of each write.
	changes []change
	// skew is how far the mirror's clock is ahead.
	skew atomic.Int64
}

type change struct {
	stamp
	at time.Time
}

func newSite(t *testing.T, seed uint64) *site {
	limits := &kv.Limits{ResponseBytes: 128 << 10} // for pieces of 2 KiB
	s := &site{t: t, random: rand.New(rand.NewPCG(seed, 0)), writes: 20, states: map[[2]int64][]string{}, stop: func() {}}
	s.machine = kv.New(merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{1}), ChunkSize: 512}), limits)
	s.Options = Options{
		Dir: t.TempDir(), Ask: s.ask, Group: func() uint64 { return 7 }, Keep: time.Hour, MaxBytes: 1 << 30,
		Fatal: func(error) bool { return false }, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		wall: func() time.Time { return time.Now().Add(time.Duration(s.skew.Load())) },
	}
	s.do(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: &pb.AuditSetRequest{Prefix: []byte("k1"), KeepMillis: 1 << 40, MaxBytes: 1 << 20}}})
	s.churn(500)
	t.Cleanup(func() { s.stop() })
	return s
}

func (s *site) start() {
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	s.figures, s.stop = new(Figures), func() { cancel(); running.Wait() }
	running.Go(func() {
		if err := Follow(ctx, s.Options, s.figures); err != nil && !errors.Is(err, disk.ErrPowerCut) {
			s.t.Error(err)
		}
	})
}

// run starts the mirror, and stops it after a while.
func (s *site) run(span time.Duration) {
	s.start()
	time.Sleep(span)
	s.stop()
}

func (s *site) locked(do func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	do()
}

func (s *site) ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	time.Sleep(10 * time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.churn(s.random.IntN(s.writes + 1)); s.tamper != nil && request.GetMirror() != nil {
		s.tamper(request.GetMirror())
	}
	response := s.do(request)
	if hasCut(response) {
		s.states[[2]int64{s.wall().UnixMilli(), int64(s.machine.Index())}] = s.content()
	}
	return response, response.Err()
}

func hasCut(response *pb.Response) bool {
	first, _ := kvapi.UnwrapPiece(response.GetMirror().GetPiece())
	second, _ := kvapi.UnwrapPiece(response.GetMirror().GetChanges())
	return first.GetCut() != nil || second.GetCut() != nil
}

func (s *site) do(request *pb.Request) *pb.Response {
	wrapped := pb.WrapRequest(request)
	batch := kvapi.AppendRequest(nil, wrapped)
	var answer []byte
	if s.machine.Tick(0); kvapi.ReadOnly(request) {
		answer = s.machine.ReadBatch(batch)[0]
	} else {
		batch = kvapi.AppendRequest(nil, kvapi.WithLabel(wrapped, &pb.AuditLabel{Millis: time.Now().UnixMilli(), Name: []byte("tester")}))
		before := s.machine.Index()
		if answer = s.machine.Apply([]kv.Batch{{Data: batch}}, 0).Responses[0][0]; s.machine.Index() != before {
			s.changes = append(s.changes, change{stamp{s.machine.Epoch(), s.machine.Index()}, time.Now()})
		}
	}
	return must(pb.UnwrapResponse(answer, wrapped))
}

// churn ignores refusals.
func (s *site) churn(requests int) {
	for range requests {
		n := s.random.IntN(300)
		key, lease, name := fmt.Appendf(nil, "k%03d", n), 1+s.random.Int64N(30), fmt.Appendf(nil, "p%d", n%9)
		value := bytes.Repeat([]byte{byte(n)}, s.random.IntN(200))
		s.sequence++
		producer := &pb.Producer{Name: name, Sequence: s.sequence}
		refused := &pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Number: -1}}, Success: []*pb.Op{{Op: &pb.Op_Put{Put: &pb.PutRequest{Key: key}}}}}
		all := []*pb.Request{
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: value}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: value, Anew: true}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: value, Lease: lease}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: append(bytes.Repeat([]byte{0xff}, 70), key[3]), Value: value}}},
			{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: name, Delta: 7}}, Producer: producer},
			{Op: &pb.Request_Txn{Txn: refused}, Producer: producer},
			{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: fmt.Appendf(nil, "k%03d", n+n%3)}}},
			{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: lease, Ttl: int64(60 + n)}}},
			{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: lease * int64(n%3)}}},
			{Op: &pb.Request_ProducerRetire{ProducerRetire: &pb.ProducerRetireRequest{Name: fmt.Appendf(nil, "p%d", n%50)}}},
		}
		s.do(all[s.random.IntN(len(all))])
	}
}

// open begins an epoch.
func (s *site) open(r kv.Reset) {
	s.locked(func() {
		r.Epoch, r.Index, r.Horizon = s.machine.Epoch()+1, s.machine.Index()+1000, 1<<53
		s.machine.Reset(r)
	})
}

func (s *site) rollCall() {
	s.open(kv.Reset{RollCall: true, Lossy: true, Kept: 1 << 50})
}

// content is the group's, by a backup that no write disturbs.
func (s *site) content() []string {
	return must(contentOf(backup.Take(s.t.Context(), func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		response := s.do(request)
		return response, response.Err()
	})))
}

func contentOf(pages backup.Pages) (lines []string, _ error) {
	keys := map[string]string{}
	for page, err := range pages {
		if err != nil {
			return nil, err
		}
		for _, pair := range page.Kvs {
			if keys[string(pair.Key)] = string(must(pair.MarshalVT())); pair.Version == 0 {
				delete(keys, string(pair.Key))
			}
		}
		for _, lease := range page.Leases {
			lines = append(lines, string(must(lease.MarshalVT())))
		}
		for _, producer := range page.Producers {
			lines = append(lines, string(must(producer.MarshalVT())))
		}
		if s := page.Summary; s != nil {
			lines = append(lines, fmt.Sprint(s.Epoch, s.Index, s.Keys, s.Leases, s.Producers, s.DataBytes))
		}
	}
	return slices.Sorted(slices.Values(slices.AppendSeq(lines, maps.Values(keys)))), nil
}

// read returns the time of the cut that a restore takes, and fails the test if that is not what the group held then.
func (s *site) read(at time.Time) (time.Time, error) {
	s.t.Helper()
	moment, err := Find(s.Dir, at)
	if err != nil {
		return time.Time{}, err
	}
	reader := &Reader{Identities: s.identities, Authorities: s.authorities}
	verified, err := moment.Verify(reader)
	if err != nil {
		return time.Time{}, err
	}
	got := must(contentOf(verified.Final(moment.Pages(reader))))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if want := s.states[[2]int64{moment.Time.UnixMilli(), int64(moment.Index)}]; !slices.Equal(got, want) || !at.IsZero() && moment.Time.After(at) {
		s.t.Fatalf("asked for %s, the cut of %s has %d items, and the group had %d", Time(at), Time(moment.Time), len(got), len(want))
	}
	return moment.Time, nil
}

// isCurrent fails the test unless the files have the group as it was a moment ago.
func (s *site) isCurrent(at time.Time) {
	s.t.Helper()
	if cut, err := s.read(at); err != nil || time.Since(cut) > time.Second {
		s.t.Fatalf("the last cut is %v old: %v", time.Since(cut), err)
	}
}

func (s *site) files() (all []file) {
	for _, f := range must(list(s.Dir)) {
		all = append(all, f.files...)
	}
	return all
}

// edit changes a file in place.
func edit(path string, change func([]byte) []byte) (undo func()) {
	before := must(os.ReadFile(path))
	must(0, os.WriteFile(path, change(bytes.Clone(before)), 0o600))
	return func() { must(0, os.WriteFile(path, before, 0o600)) }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var latest time.Time
