package mirror

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

func TestATrailThatWasBegunAgainIsNotSplicedToTheOld(t *testing.T) {
	// The longer ones drop their first records: fewer than the old trail had, just as many, or more.
	for _, late := range []int{2, 3, 6, 40, 44, 48, 52, 56, 60, 90} {
		for early := 3; early < 6; early++ {
			story(t, 1, func(t *testing.T, s *site) {
				set := func(r *pb.AuditSetRequest) {
					r.Prefix, r.KeepMillis, r.MaxBytes = []byte("s/"), 1<<40, 64<<10
					must(0, s.do(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: r}}).Err())
				}
				write := func(word string, count int) {
					for n := range count {
						s.put("s/"+strings.Repeat("k", 1200), fmt.Sprint(word, n))
					}
				}
				s.writes = 0
				set(new(pb.AuditSetRequest))
				write("early", early)
				s.run(time.Second)
				set(&pb.AuditSetRequest{Disable: true, Erase: true})
				time.Sleep(time.Second)
				set(new(pb.AuditSetRequest))
				write("late", late)
				s.run(time.Second)

				request := &pb.AuditRequest{Key: []byte("s/"), RangeEnd: []byte("s0")}
				words := func(records []*pb.AuditRecord) (all []string) {
					for _, r := range records {
						all = append(all, r.Kind.Word()+" "+string(r.New.GetHead()))
					}
					return all
				}
				got, want := words(must(must(Find(s.Dir, latest)).Audit(request, nil))), words(s.do(&pb.Request{Op: &pb.Request_Audit{Audit: request}}).GetAudit().GetRecords())
				// Old records may stand before the gap that the group reports.
				if len(want) < 3 || len(got) < len(want) || !slices.Equal(got[len(got)-len(want):], want) {
					t.Errorf("after %d and %d it has %q, and the group %q", early, late, got, want)
				}
				t.Log(early, late, len(want), want[0], want[1])
			})
		}
	}
}
