package dock

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/batcher"
	"github.com/keelhaul/keelhaul/internal/frontend/nativeapi"
	"github.com/keelhaul/keelhaul/internal/frontend/sieve"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// The stories of whole links are in package remote.

func entry(first, last uint64, keys ...string) []byte {
	var body []byte
	for _, key := range keys {
		body = kvapi.AppendBytes(kvapi.AppendBytes(kvapi.AppendBytes(body, []byte(key)), nil), nil)
	}
	return kvapi.Changes{Epoch: 1, First: first, Last: last}.AppendFooter(body)
}

func watching(t *testing.T, key string) *feed {
	f, own := new(feed), new(sieve.Sieve)
	mark := sieve.MarkOf(key, key+"\x00")
	own.Add(mark)
	if err := f.mark(&pb.Marks{Fresh: true, Added: []uint64{uint64(mark)}, Sum: own.Sum()}); err != nil {
		t.Fatal(err)
	}
	return f
}

func TestPiecesJoinOnlyWhereNothingIsMissing(t *testing.T) {
	f, damaged := watching(t, "a"), entry(5, 5, "a")
	damaged[1] ^= 1
	for _, e := range [][]byte{entry(2, 2, "b"), entry(3, 4, "a", "ab"), damaged, entry(6, 6, "b"), entry(8, 7), entry(8, 8, "b")} {
		f.offer(e)
	}
	want := [][]byte{entry(2, 4, "a"), entry(6, 6), entry(8, 7), entry(8, 8)}
	if urgent, err := f.sift(new(access.Caller)); !urgent || err != nil || !bytes.Equal(bytes.Join(f.pieces, nil), bytes.Join(want, nil)) {
		t.Errorf("%v, %v, %q", urgent, err, f.pieces)
	}
}

func TestAFlippedBitInTheSieveEndsTheLink(t *testing.T) {
	f := watching(t, "a")
	f.sieve[len(f.sieve)-1] ^= 0x80 // which says that it has whole keys
	f.offer(entry(2, 2, "a"))
	if _, err := f.sift(new(access.Caller)); err != errSieve {
		t.Error(err)
	}
}

// A gateway's word cannot make a write pass for a read, which would skip its echo.
func FuzzUpward(f *testing.F) {
	list := &pb.Request{Op: &pb.Request_Revocations{Revocations: &pb.RevocationsRequest{Replacement: []byte("list")}}}
	put := &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: []byte("a")}}}
	seed, _ := (&pb.Upward{Marks: &pb.Marks{Whole: []byte{1}, Added: []uint64{63}}, Envelopes: []*pb.Envelope{
		{Wrapped: pb.WrapRequest(list)}, {Wrapped: kvapi.WithWritable(pb.WrapRequest(put), []string{"a"}), Name: "rtu", Owner: uint64(kvapi.OwnerOf("rtu"))},
	}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var in pb.Upward
		if nativeapi.DecodeList(encoded, &in) != nil {
			return
		}
		if in.Marks != nil {
			new(feed).mark(in.Marks)
		}
		for _, envelope := range in.Envelopes {
			owner := kvapi.Owner(envelope.Owner)
			request, code := classify(envelope, owner)
			_, wrapped := kvapi.Author(owner).SplitWritable(envelope.Wrapped)
			if opened, err := pb.UnwrapRequest(wrapped); code == pb.Error_ERROR_NONE && err == nil && request.ReadOnly && !kvapi.ReadOnly(opened) {
				t.Errorf("%v passes for a read", opened)
			}
		}
	})
}

// stalled takes no batch.
type stalled struct{}

func (stalled) Refusal() error               { return nil }
func (stalled) Condition() batcher.Condition { return batcher.Condition{} }
func (stalled) Wake()                        {}

func TestAStolenGatewayGetsOneShareUnderAnyNamesAndAges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := batcher.New(stalled{}, prometheus.NewRegistry())
		admits := func(name string, waited time.Duration, gateway string) (admitted bool) {
			request := backend.Request{Wrapped: []byte{0}, Client: &backend.Client{Name: name}}
			new(ranker).rank(&request, false, time.Now().Add(-waited), gateway, true)
			admitted = true
			b.Submit(request, func(backend.Reply, error) { admitted = false })
			return admitted
		}
		for i := range 1 << 16 {
			admits(fmt.Sprint("rtu-12-", i), 0, "gw-12")
		}
		if !admits("rtu-13-1", 0, "gw-13") || !admits("", 0, "gw-12") {
			t.Error("it has shut others out")
		}
		b = batcher.New(stalled{}, prometheus.NewRegistry())
		late := 0
		for i := range 1000 {
			if admits(fmt.Sprint("rtu-12-", i), time.Minute, "gw-12") {
				late++
			}
		}
		if late > 100 {
			t.Errorf("%d calls that claim no age were admitted a minute late", late)
		}
	})
}
