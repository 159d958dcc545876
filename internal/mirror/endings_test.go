package mirror

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/kv"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/storage/merkle"
)

func TestLargeDeletionsHoldUpNoCut(t *testing.T) {
	unswept, ofLeases, ofRanges := 0, 0, 0
	for seed := range uint64(6) {
		story(t, seed, func(t *testing.T, s *site) {
			newMachine := func() *kv.Machine {
				m := kv.New(merkle.New(merkle.Options{Key: checksum.NewKey([32]byte{1})}), &kv.Limits{ResponseBytes: 128 << 10, SliceBytes: 2 << 10})
				m.TakeFormat7()
				return m
			}
			keys := func() []*pb.KeyValue {
				return s.do(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}}}).GetRange().GetKvs()
			}
			states := map[time.Time][]*pb.KeyValue{}
			s.machine, s.Keep = newMachine(), 10*time.Second
			s.Ask = func(_ context.Context, request *pb.Request) (*pb.Response, error) {
				time.Sleep(20 * time.Millisecond)
				s.mutex.Lock()
				defer s.mutex.Unlock()
				s.churn(3)
				switch from, lease := s.random.IntN(300), 31+s.random.Int64N(3); s.random.IntN(8) {
				case 0:
					s.do(&pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: fmt.Appendf(nil, "k%03d", from), RangeEnd: fmt.Appendf(nil, "k%03d", from+80)}}})
				case 1:
					s.do(&pb.Request{Op: &pb.Request_LeaseRevoke{LeaseRevoke: &pb.LeaseRevokeRequest{Id: lease}}})
				case 2, 3:
					s.do(&pb.Request{Op: &pb.Request_LeaseGrant{LeaseGrant: &pb.LeaseGrantRequest{Id: lease, Ttl: 1000}}})
					for n := range 30 {
						s.do(&pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: fmt.Appendf(nil, "k%03d", from+n), Lease: lease * int64(from%2)}}})
					}
				}
				for range 2 { // A slice is swept for a vote.
					s.machine.Apply([]kv.Batch{{Data: s.machine.Tick(25 * time.Millisecond)}}, 0)
				}
				response := s.do(request)
				if hasCut(response) {
					states[time.Now()] = keys()
				} else if response.Err() != nil {
					t.Error(response.Err())
				}
				return response, response.Err()
			}
			s.run(12 * time.Second)

			for at, want := range states {
				moment, err := Find(s.Dir, at)
				if err != nil || !moment.Time.Equal(at) { // before a base was whole, or stored nothing new
					continue
				}
				verified := must(moment.Verify(nil))
				s.machine = newMachine()
				must(backup.Restore(t.Context(), func(_ context.Context, request *pb.Request) (*pb.Response, error) {
					response := s.do(request)
					if request.GetRestore().GetPage().GetSummary() != nil {
						s.open(kv.Reset{})
					}
					return response, response.Err()
				}, verified.Summary, verified.Final(moment.Pages(nil))))
				if got := keys(); !slices.EqualFunc(got, want, func(a, b *pb.KeyValue) bool { return proto.Equal(a, b) }) {
					t.Fatalf("at %s it has %d keys, and the group had %d", Time(at), len(got), len(want))
				}
				if moment.Unswept() {
					unswept++
				}
				if moment.Keys != int64(len(want)) && !strings.HasPrefix(Keys(moment.Keys, moment.Unswept()), "at most") {
					t.Errorf("it is said to have %d keys, and has %d", moment.Keys, len(want))
				}
				for _, e := range must(moment.last.open(nil)).Endings {
					ofLeases, ofRanges = ofLeases+min(int(e.Lease), 1), ofRanges+min(len(e.Key), 1)
				}
			}
		})
	}
	if t.Log(unswept, ofLeases, ofRanges); unswept < 10 || ofLeases == 0 || ofRanges == 0 {
		t.Error("too few cuts fell in a deletion")
	}
}
