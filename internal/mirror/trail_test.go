package mirror

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestATrailThatWasBegunAgainIsNotSplicedToTheOld(t *testing.T) {
	slow.Test(t)
	// A trail has room for ten records. So the longer ones drop fewer than the old one had, just as many, or more.
	for late := 1; late < 17; late++ {
		story(t, 1, func(t *testing.T, s *site) {
			set := func(r *pb.AuditSetRequest) {
				r.Prefix, r.KeepMillis, r.MaxBytes = []byte("s/"), 1<<40, 1<<20
				must(0, s.do(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: r}}).Err())
			}
			write := func(word string, count int) {
				for n := range count {
					s.put("s/"+strings.Repeat("k", 100_000), fmt.Sprint(word, n))
				}
			}
			s.writes = 0
			set(new(pb.AuditSetRequest))
			write("early", 3)
			s.run(time.Second)
			set(&pb.AuditSetRequest{Disable: true, Erase: true})
			time.Sleep(time.Second)
			set(new(pb.AuditSetRequest))
			write("late", late)
			s.run(time.Second)

			got, want := "", ""
			for _, r := range must(must(Find(s.Dir, latest)).Audit(&pb.AuditRequest{Key: []byte("s/"), RangeEnd: []byte("s0")}, nil)) {
				if r.Kind.IsGap() {
					got += "gap "
				} else if r.New != nil {
					got += string(r.New.Head) + " "
				}
			}
			for n := max(late-10, 0); n < late; n++ {
				want += fmt.Sprint("late", n, " ")
			}
			if !strings.HasSuffix(got, "gap "+want) {
				t.Errorf("after %d it has %s", late, got)
			}
		})
	}
}

func TestRecordsThatAgedOutWhileTheMirrorWasAwayAreAGap(t *testing.T) {
	story(t, 1, func(t *testing.T, s *site) {
		s.tellsTime()
		s.writes = 0
		s.do(&pb.Request{Op: &pb.Request_AuditSet{AuditSet: &pb.AuditSetRequest{Prefix: []byte("s/"), KeepMillis: 5000, MaxBytes: 1 << 20}}})
		s.put("s/7", "seen")
		s.run(time.Second)
		since := time.Now()
		s.put("s/7", "missed")
		time.Sleep(10 * time.Second)
		for range 3 {
			vote, _, _ := s.machine.Propose(0, kv.Settings{})
			s.machine.Apply([]kv.Batch{{Data: vote}}, 0)
		}
		s.run(time.Second)
		got := must(must(Find(s.Dir, latest)).Audit(&pb.AuditRequest{Key: []byte("s/7"), SinceMillis: since.UnixMilli()}, nil))
		if len(got) != 1 || got[0].Kind != pb.AuditKind_AUDIT_KIND_DROPPED {
			t.Error(got)
		}
	})
}
