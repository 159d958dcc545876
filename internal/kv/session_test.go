package kv

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	. "github.com/keelhaul/keelhaul/internal/kv/kvapi"
	"github.com/keelhaul/keelhaul/internal/transport"
)

func (r rig) newSession() func(op any, sequence, answeredBelow uint64) *pb.Request {
	opened := r.must(&pb.SessionOpenRequest{})
	return func(op any, sequence, answeredBelow uint64) *pb.Request {
		request := wrap(op)
		request.Session = &pb.Session{
			Id: opened.GetSessionOpen().Id, Epoch: opened.Header.Epoch, Sequence: sequence, AnsweredBelow: answeredBelow,
		}
		return request
	}
}

func TestRetryIsAnsweredOrRefusedButNotApplied(t *testing.T) {
	r := newRig(t, Limits{})
	in := r.newSession()
	first, second := in(add("n", 1), 1, 0), in(add("n", 1), 2, 0)
	r.expect(second, "1")
	r.expect(first, "2")
	r.expect(second, "1")
	r.expect(in(add("n", 5), 2, 0), "SESSION_FORGOTTEN")
	r.expect(in(add("n", 1), 3, 2), "3")
	r.expect(first, "SESSION_FORGOTTEN")
	r.must(&pb.SessionCloseRequest{Id: first.Session.Id, Epoch: 1})
	r.expect(second, "SESSION_NOT_FOUND")

	late := r.newSession()(add("n", 1), 1, 0)
	r.expect(late, "4")
	r.Reset(Reset{Epoch: 2, Horizon: horizon})
	r.expect(late, "SESSION_EPOCH")
	r.expect(add("n", 0), "4")
	if r.rows(sessions)+r.rows(buckets) != 0 {
		t.Fatal("the old epoch's sessions are still there")
	}
}

func TestWriteWhoseResponseIsTooLargeToRememberIsRefused(t *testing.T) {
	r := newRig(t, Limits{SessionBytes: 400})
	r.must(put("a", strings.Repeat("v", 100)))
	request, index := r.newSession()(&pb.PutRequest{Key: text("a"), PrevKv: true}, 1, 0), r.Index()
	r.expect(request, "TOO_MUCH_WORK")
	r.expect(request, "TOO_MUCH_WORK")
	if r.Index() != index {
		t.Fatal("it was applied")
	}
}

func TestAbandonedSessionsAreEvictedFirst(t *testing.T) {
	r := newRig(t, Limits{Sessions: 100})
	var busy []func(any, uint64, uint64) *pb.Request
	for range 30 {
		busy = append(busy, r.newSession())
	}
	for i := range uint64(2000) {
		r.must(busy[i%30](add("n", 1), i, i))
		r.newSession()
	}
	if r.totals().Sessions != 100 || r.rows(sessions) != 100 {
		t.Fatal(r.totals())
	}
}

// Copies of each write arrive in any order, at any later time, or never.
func TestWritesApplyOnceInAnyOrder(t *testing.T) {
	for name, limits := range map[string]Limits{"roomy": {}, "tight": {SessionBytes: 16_000}} {
		t.Run(name, func(t *testing.T) {
			r, random := newRig(t, limits), rand.New(rand.NewPCG(1, 2))
			type client struct {
				in       func(any, uint64, uint64) *pb.Request
				next     uint64
				answered uint64
			}
			clients := make([]*client, 12)
			var sent [][]byte
			firsts, refused := map[string][]byte{}, 0
			for range 1500 {
				var batch Batch
				var entry [][]byte
				for range 8 {
					i := random.IntN(1 + random.IntN(len(clients)))
					if clients[i] == nil || random.IntN(2000) == 0 {
						clients[i] = &client{in: r.newSession()}
					}
					c := clients[i]
					if c.next++; i > 0 && c.next > 150 {
						c.answered = c.next - 150
					}
					sent = append(sent, encoded(c.in(add("n", 1), c.next, c.answered)))
					for range 2 {
						entry = append(entry, sent[len(sent)-1-random.IntN(min(len(sent), 1<<random.IntN(13)))])
						batch.Data = AppendRequest(batch.Data, entry[len(entry)-1])
					}
				}
				for i, wrapped := range r.Apply([]Batch{batch}, 0).Responses[0] {
					first, seen := firsts[string(entry[i])]
					if r.open(wrapped, entry[i]).Err() != nil {
						refused++
					} else if firsts[string(entry[i])] = wrapped; seen && !bytes.Equal(first, wrapped) {
						t.Fatal("a retry got a different response")
					}
				}
				r.checkSessionBytes()
			}
			if count := r.must(add("n", 0)).GetAdd().Value; count != int64(len(firsts)) || count < 500 || refused == 0 {
				t.Fatalf("%d applied, %d answered, %d refused", count, len(firsts), refused)
			}
		})
	}
}

func (r rig) checkSessionBytes() {
	var total int64
	r.tx.scan(buckets.all(), func(_, row []byte) bool { total += int64(len(row)); return true })
	r.sessions.each(sessions.all(), func(s session) bool { total += int64(len(s.responses)); return true })
	if total != r.tx.meta.sessionBytes || total > r.tx.limits.SessionBytes {
		r.t.Fatalf("sessions hold %d bytes, and count %d", total, r.tx.meta.sessionBytes)
	}
}

// A row is never split, so a larger one would be in every checkpoint and could be sent to nobody.
func TestLargeResponsesMakeNoRowTooLargeToFetch(t *testing.T) {
	r := newRig(t, Limits{})
	value := strings.Repeat("v", 1<<20)
	r.must(put("a", value))
	in := r.newSession()
	swap := func(sequence uint64) *pb.Request {
		return in(&pb.PutRequest{Key: text("a"), Value: text(value), PrevKv: true}, sequence, 0)
	}
	// The newest bucket fills, and then the one before it.
	firsts := map[uint64][]byte{}
	for i := range uint64(2 * bucketSize) {
		sequence := (i + bucketSize) % (2 * bucketSize)
		if response := r.do(swap(sequence)); response.Error != pb.Error_ERROR_BUSY {
			firsts[sequence], _ = response.MarshalVT()
		}
	}
	r.tx.store.Scan(nil, nil, func(key, row []byte) bool {
		if len(row) > transport.LargestFrame/2 {
			t.Errorf("table %c has a row of %d MiB", key[0], len(row)>>20)
		}
		return true
	})
	index := r.Index()
	for sequence, first := range firsts {
		if again, _ := r.do(swap(sequence)).MarshalVT(); !bytes.Equal(first, again) {
			t.Errorf("response %d was forgotten", sequence)
		}
	}
	if r.checkSessionBytes(); len(firsts) < 8 || len(firsts) == 2*bucketSize || firsts[0] == nil {
		t.Errorf("%d writes were applied", len(firsts))
	}
	if r.Index() != index {
		t.Fatal("a retry was applied")
	}
}

func TestBucketRemembersFourValuesOfAMebibyte(t *testing.T) {
	r := newRig(t, Limits{})
	value := strings.Repeat("v", 1<<20)
	r.must(put("a", value))
	in := r.newSession()
	for try := range 2 {
		for sequence := range uint64(4) {
			if err := r.do(in(&pb.PutRequest{Key: text("a"), Value: text(value), PrevKv: true}, sequence, 0)).Err(); err != nil {
				t.Errorf("try %d of write %d: %v", try, sequence, err)
			}
		}
	}
}

// sendLargeWrites has each of some new sessions leave a response of a sixth of 1 MiB.
func (r rig) sendLargeWrites(sessions int) (requests []*pb.Request) {
	r.must(put("table", strings.Repeat("v", 1<<20/6)))
	for range sessions {
		request := r.newSession()(txn(get("table", ""), add("large", 1)), 1, 0)
		if r.do(request).Err() == nil {
			requests = append(requests, request)
		}
	}
	return requests
}

func TestLargeResponsesEvictNoSmallSession(t *testing.T) {
	r := newRig(t, Limits{SessionBytes: 1 << 20})
	write := r.newSession()(add("n", 1), 1, 0)
	r.expect(write, "1")
	if len(r.sendLargeWrites(20)) == 0 {
		t.Fatal("no large write was applied")
	}
	r.checkSessionBytes()
	r.expect(write, "1")
}

func TestKnownBugLargeResponsesOfManyClientsEvictEachOther(t *testing.T) {
	r := newRig(t, Limits{SessionBytes: 1 << 20})
	var wrong error
	for _, request := range r.sendLargeWrites(9) {
		if r.do(request).Error == pb.Error_ERROR_SESSION_NOT_FOUND {
			wrong = errors.New("a write was applied, and its retry cannot learn that")
		}
	}
	knownbug.Shows(t, wrong)
}

func TestReportLeavesTheLargeResponsesThatItDoesNotName(t *testing.T) {
	r := newRig(t, Limits{})
	r.must(put("a", strings.Repeat("v", 20<<10)))
	in := r.newSession()
	swap := in(&pb.PutRequest{Key: text("a"), PrevKv: true}, 1, 0)
	first, _ := r.must(swap).MarshalVT()
	r.must(&pb.SessionCloseRequest{Id: swap.Session.Id, Epoch: swap.Session.Epoch, AnsweredBelow: 1, Answered: []byte{0b10}})
	if again, _ := r.do(swap).MarshalVT(); !bytes.Equal(first, again) {
		t.Error("the response was forgotten")
	}
	r.checkSessionBytes()
}
