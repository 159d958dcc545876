package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

// machine is a group without its consensus.
type machine struct {
	*kv.Machine
	// another returns a new machine on the same store.
	another func() *kv.Machine
}

func newMachine(limits kv.Limits) machine {
	limits.ResponseBytes = 64 << 10 // for pages of 1 KiB
	store := merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{1}), ChunkSize: 512})
	another := func() *kv.Machine { return kv.New(store, &limits) }
	return machine{another(), another}
}

func (m machine) ask(_ context.Context, request *pb.Request) (*pb.Response, error) {
	return m.askAs(0, request)
}

// askPairByPair makes a step of a restore for each pair, so that the quota is checked after every one.
func (m machine) askPairByPair(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	step := request.GetRestore()
	for page := step.GetPage(); len(page.GetKvs()) > 1; page.Kvs = page.Kvs[1:] {
		one := &pb.RestoreRequest{Id: step.Id, Step: &pb.RestoreRequest_Page{Page: &pb.Page{Kvs: page.Kvs[:1]}}}
		if response, err := m.ask(ctx, &pb.Request{Op: &pb.Request_Restore{Restore: one}}); err != nil {
			return response, err
		}
	}
	return m.ask(ctx, request)
}

func (m machine) askAs(owner kvapi.Owner, request *pb.Request) (*pb.Response, error) {
	wrapped := pb.WrapRequest(request)
	var answer []byte
	if m.Tick(0); kvapi.ReadOnly(request) {
		answer = m.ReadBatch(kvapi.AppendRequest(nil, wrapped))[0]
	} else {
		data := kvapi.AppendRequest(nil, wrapped)
		if owner != 0 {
			data = owner.AppendRequest(nil, wrapped)
		}
		outcome := m.Apply([]kv.Batch{{Data: data}}, 0)
		if answer = outcome.Responses[0][0]; outcome.NeedsReset {
			m.Reset(kv.Reset{Epoch: m.Epoch() + 1, Index: 2, Horizon: 1 << 53})
		}
	}
	response, err := pb.UnwrapResponse(answer, wrapped)
	if err != nil {
		return nil, err
	}
	return response, response.Err()
}

// churn ignores refusals.
func (m machine) churn(random *rand.Rand, requests int) {
	for range requests {
		key, lease := fmt.Appendf(nil, "k%02d", random.IntN(100)), 1+random.Int64N(8)
		value := bytes.Repeat([]byte{byte(random.Int())}, random.IntN(400))
		m.askAs([]kvapi.Owner{0, 0, kvapi.OwnerOf("a"), kvapi.OwnerOf("b")}[random.IntN(4)], []*pb.Request{
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: value}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: value, Lease: lease}}},
			{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: key, Value: []byte("1")}}},
			{Op: &pb.Request_Add{Add: &pb.AddRequest{Key: key, Delta: 7}}},
			{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: key}}},
			{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: lease, Ttl: 60 + lease}}},
			{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: lease * random.Int64N(4)}}},
			{Op: &pb.Request_SessionOpen{SessionOpen: new(pb.SessionOpenRequest)}},
		}[random.IntN(8)])
	}
}

// state has every key and lease with its owner, and then the totals and the index.
func (m machine) state(t *testing.T) (lines []string) {
	for page, err := range Take(t.Context(), m.ask) {
		if err != nil {
			t.Fatal(err)
		}
		lines = append(lines, fmt.Sprint(page.Kvs, page.Leases))
	}
	status, err := m.ask(t.Context(), &pb.Request{Op: &pb.Request_Status{Status: new(pb.StatusRequest)}})
	if err != nil {
		t.Fatal(err)
	}
	status.GetStatus().QuotaBytes = 0
	return append(lines, fmt.Sprint(status.GetStatus(), m.Epoch(), m.Index()))
}

func TestFinalPairsRestoreWhatAllDoAndNeedNoMoreQuota(t *testing.T) {
	refused := 0
	for seed := range uint64(20) {
		// The same seed gives the same group, so that a backup can also go into its own.
		group := func(seed uint64) (machine, []byte) {
			m, random, file := newMachine(kv.Limits{}), rand.New(rand.NewPCG(seed, 0)), new(bytes.Buffer)
			m.churn(random, 500)
			if _, err := Write(file, Take(t.Context(), func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
				if m.churn(random, random.IntN(2+int(seed%20))); random.IntN(12) == 0 {
					shrink := &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: fmt.Append([]byte("k"), random.IntN(10))}
					m.ask(ctx, &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: shrink}})
				}
				return m.ask(ctx, request)
			})); err != nil {
				t.Fatal(err)
			}
			return m, file.Bytes()
		}
		source, file := group(seed)
		verified, err := Verify(bytes.NewReader(file))
		if err != nil {
			t.Fatal(err)
		}
		all := func() Pages { return Read(bytes.NewReader(file)) }
		restore := func(m machine, pages Pages) []string {
			if _, err := Restore(t.Context(), m.askPairByPair, verified.Summary, pages); err != nil {
				t.Fatal("seed ", seed, ": ", err)
			}
			return m.state(t)
		}
		for _, into := range []uint64{seed, seed + 100} {
			one, _ := group(into)
			other, _ := group(into)
			if got, want := restore(one, verified.Final(all())), restore(other, all()); !slices.Equal(got, want) {
				t.Fatalf("seed %d\n got %v\nwant %v", seed, got, want)
			}
		}

		exact := kv.Limits{QuotaBytes: verified.DataBytes}
		got, want := restore(newMachine(exact), verified.Final(all())), source.state(t)
		if !slices.Equal(got[:len(got)-1], want[:len(want)-1]) {
			t.Fatalf("seed %d\n got %v\nwant %v", seed, got, want)
		}
		if _, err := Restore(t.Context(), newMachine(exact).askPairByPair, verified.Summary, all()); errors.Is(err, pb.Error_ERROR_NO_SPACE) {
			refused++
		}
	}
	if t.Log(refused, "did not fit with all their pairs"); refused == 0 {
		t.Error("no backup passed through a state that is larger than its last")
	}
}

func TestFinalPairsAreTakenOnlyFromTheFileThatWasChecked(t *testing.T) {
	file := func(index uint64, keys ...string) *bytes.Buffer {
		page, file := &pb.Page{Summary: &pb.Summary{Index: index}}, new(bytes.Buffer)
		for _, key := range keys {
			page.Kvs = append(page.Kvs, &pb.KeyValue{Key: []byte(key)})
		}
		Write(file, func(yield func(*pb.Page, error) bool) { yield(page, nil) })
		return file
	}
	verified, err := Verify(file(5, "a"))
	if err != nil {
		t.Fatal(err)
	}
	damaged := file(5, "a")
	damaged.Bytes()[damaged.Len()-1]++
	for name, other := range map[string]*bytes.Buffer{"later": file(6, "a"), "longer": file(5, "a", "b"), "damaged": damaged} {
		if _, err := Write(new(bytes.Buffer), verified.Final(Read(other))); err == nil {
			t.Error("it takes a file that is ", name)
		}
	}
}

func TestPageWithNothingLeftKeepsTheRestoreAlive(t *testing.T) {
	if steps := slices.Collect(parts(new(pb.Page), new(stepBytes))); len(steps) != 1 {
		t.Error(steps)
	}
}

// backUpBesideCompactions returns an error unless the backup has the state at its end.
func backUpBesideCompactions(t *testing.T, compactions int, moves bool) error {
	m, random := newMachine(kv.Limits{}), rand.New(rand.NewPCG(1, 1))
	m.churn(random, 1000)
	pages := 0
	overtaken := Take(t.Context(), func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
		if pages++; pages%2 == 0 && pages/2 <= compactions {
			read := &pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: request.GetBackup().Key}
			m.ask(ctx, &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: read}})
			m.churn(random, 20)
			m.ask(ctx, &pb.Request{Op: &pb.Request_Compact{Compact: &pb.CompactRequest{Revision: int64(m.Index())}}})
			if moves {
				*m.Machine = *m.another()
			}
		}
		return m.ask(ctx, request)
	})
	final := func(pages Pages) (pairs []string, err error) {
		var file bytes.Buffer
		if _, err := Write(&file, pages); err != nil {
			return nil, err
		}
		verified, err := Verify(bytes.NewReader(file.Bytes()))
		if err != nil {
			return nil, err
		}
		for page := range verified.Final(Read(&file)) {
			for _, pair := range page.Kvs {
				pairs = append(pairs, pair.String())
			}
		}
		return slices.Sorted(slices.Values(pairs)), nil
	}
	got, err := final(overtaken)
	if want, _ := final(Take(t.Context(), m.ask)); err == nil && (len(want) == 0 || !slices.Equal(got, want)) {
		return fmt.Errorf("it has %d keys, and differs from the state of %d", len(got), len(want))
	}
	return err
}

// A replica that takes a backup over has not noted what the compaction dropped.
func TestABackupThatACompactionOvertakesBeginsAgain(t *testing.T) {
	if err := errors.Join(backUpBesideCompactions(t, 1, true), backUpBesideCompactions(t, 2, true)); err != nil {
		t.Error(err)
	}
}

func TestCompactionsMakeNoBackupFail(t *testing.T) {
	if err := errors.Join(backUpBesideCompactions(t, 3, false), backUpBesideCompactions(t, 100, false)); err != nil {
		t.Error(err)
	}
}
