package backup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A link carries one thing at a time, at so many bytes a second.
type link struct {
	mutex sync.Mutex
	speed int
	free  time.Time
}

func (l *link) carry(ctx context.Context, size int) error {
	l.mutex.Lock()
	l.free = time.Now().Add(max(time.Until(l.free), 0) + time.Duration(size)*time.Second/time.Duration(l.speed))
	wait := time.Until(l.free)
	l.mutex.Unlock()
	select {
	case <-time.After(wait):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestASpreadRestoreFillsEveryLinkAndOutlastsDeadReplicas(t *testing.T) {
	const megabit, usualPages, keysPerPage = 125_000, 300, 10
	for name, c := range map[string]struct {
		own, dead, refused int
		// No replica answers for a while in an election. A lagging one holds the first page for ever.
		election, lagging bool
		// elections makes one last for 6 s in every 20, throughout a longer restore.
		elections bool
		// within is in times the state's time on the slower of the two kinds of link.
		within float64
	}{
		"all well":        {own: 1000 * megabit, within: 1.3},
		"four dead":       {own: 1000 * megabit, dead: 4, within: 2.5},
		"a thin own link": {own: 2 * megabit, within: 1.3},
		"a slow own link": {own: 10 * megabit, within: 1.3},
		"an election":     {own: 1000 * megabit, election: true, within: 2},
		"many elections":  {own: 1000 * megabit, elections: true, within: 5},
		"a lagging home":  {own: 1000 * megabit, lagging: true, within: 1.6},
		"a refused page":  {own: 1000 * megabit, refused: usualPages * keysPerPage},
	} {
		synctest.Test(t, func(t *testing.T) {
			pages := usualPages
			if c.elections {
				pages *= 8
			}
			var mutex sync.Mutex
			own, staged, record, lastStep := &link{speed: c.own}, map[string]bool{}, new(pb.Restore), time.Now()
			var lanes []Ask
			var held atomic.Bool
			elected := time.Now().Add(11 * time.Second)
			for seat := range 9 {
				toPeers := &link{speed: 100 * megabit}
				lanes = append(lanes, func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
					if seat >= 9-c.dead || c.lagging && request.GetRestore().GetPage() != nil && !held.Swap(true) {
						select {
						case <-ctx.Done():
						case <-time.After(time.Minute):
							return nil, context.DeadlineExceeded
						}
					}
					if left := time.Until(elected); c.election && left < 7*time.Second {
						time.Sleep(left)
					}
					if phase := (time.Since(elected) + 20*time.Second) % (20 * time.Second); c.elections && phase < 6*time.Second {
						time.Sleep(6*time.Second - phase)
					}
					time.Sleep(30 * time.Millisecond)
					if ctx.Err() != nil || own.carry(ctx, request.SizeVT()) != nil || toPeers.carry(ctx, 8*request.SizeVT()) != nil {
						return nil, ctx.Err()
					}
					mutex.Lock()
					defer mutex.Unlock()
					if step := request.GetRestore(); step != nil {
						if time.Since(lastStep) > 10*time.Second {
							t.Error(name, ": no step for", time.Since(lastStep))
						}
						lastStep, record.Id, record.Complete = time.Now(), step.Id, step.GetPage().GetSummary() != nil && len(staged) == pages*keysPerPage
					}
					for _, pair := range request.GetRestore().GetPage().GetKvs() {
						if pair.Version == int64(c.refused) {
							return nil, pb.Error_ERROR_NO_SPACE
						}
						staged[string(pair.Key)] = true
					}
					return &pb.Response{Result: &pb.Response_Epochs{Epochs: &pb.EpochsResponse{Epochs: []*pb.Epoch{{Restore: record}}}}}, nil
				})
			}
			began, value := time.Now(), make([]byte, 100_000)
			_, err := Restore(t.Context(), Spread(lanes[0], lanes), new(pb.Summary), func(yield func(*pb.Page, error) bool) {
				if c.lagging { // An empty page that comes so late is a step.
					if time.Sleep(stepTime); !yield(new(pb.Page), nil) {
						return
					}
				}
				for i := range pages {
					page := new(pb.Page)
					for j := range keysPerPage {
						page.Kvs = append(page.Kvs, &pb.KeyValue{Key: fmt.Append(nil, i, j), Value: value, Version: int64(i*keysPerPage + j + 1)})
					}
					if !yield(page, nil) {
						return
					}
				}
			})
			times := time.Since(began).Seconds() / (float64(pages*keysPerPage*len(value)) / float64(min(c.own, 100*megabit)))
			if t.Logf("%s: %.2f times", name, times); c.refused != 0 && !errors.Is(err, pb.Error_ERROR_NO_SPACE) || c.refused == 0 && (err != nil || times > c.within) {
				t.Error(name, err)
			}
		})
	}
}

func TestARestoreOutlastsAValueThatTakesAMinuteToCross(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		lastStep := time.Now()
		replica := func(ctx context.Context, request *pb.Request) (*pb.Response, error) {
			if err := (&link{speed: 20_000}).carry(ctx, request.SizeVT()); err != nil {
				return nil, err
			}
			mutex.Lock()
			defer mutex.Unlock()
			if time.Since(lastStep) > 20*time.Second {
				return nil, pb.Error_ERROR_RESTORE_ENDED
			}
			lastStep = time.Now()
			return new(pb.Response), nil
		}
		dead := func(ctx context.Context, _ *pb.Request) (*pb.Response, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		r := restorer{ctx: t.Context(), ask: Spread(replica, []Ask{dead, dead, dead, dead, replica})}
		if _, err := r.step(&pb.RestoreRequest{Step: &pb.RestoreRequest_Page{Page: &pb.Page{Kvs: []*pb.KeyValue{{Value: make([]byte, 1_400_000)}}}}}); err != nil {
			t.Error(err)
		}
	})
}
