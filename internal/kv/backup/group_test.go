package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

func TestABackupNeedsEveryKeyAndARestoreAllRights(t *testing.T) {
	identity := rights.Identity{Name: "wide", Write: []string{"a", "\x00", "\xff"}}
	ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		if identity.Allows(request) {
			t.Fatal("it may ask", request)
		}
		return nil, pb.Error_ERROR_DENIED
	}
	if _, err := Write(nil, Take(t.Context(), ask)); !errors.Is(err, pb.Error_ERROR_DENIED) {
		t.Error(err)
	}
	identity.Write = []string{""}
	if _, err := Restore(t.Context(), ask, new(pb.Summary), nil); !errors.Is(err, pb.Error_ERROR_DENIED) || errors.Is(err, ErrUnfinished) {
		t.Error(err)
	}
}

func TestRestoreCrossesAThinLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond, patience = 64 << 10, 10 * time.Second
		page, arrived, id := new(pb.Page), 0, uint32(0)
		for i := range 12_000 {
			page.Kvs = append(page.Kvs, &pb.KeyValue{Key: fmt.Append(nil, i), Value: make([]byte, 230)})
		}
		ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
			if request.GetEpochs() != nil {
				epochs := []*pb.Epoch{{Restore: &pb.Restore{Id: id, Complete: arrived == len(page.Kvs)}}}
				return &pb.Response{Result: &pb.Response_Epochs{Epochs: &pb.EpochsResponse{Epochs: epochs}}}, nil
			}
			took := time.Duration(request.SizeVT()) * time.Second / bytesPerSecond
			if time.Sleep(took); took > patience {
				return nil, context.DeadlineExceeded
			}
			id, arrived = request.GetRestore().Id, arrived+len(request.GetRestore().GetPage().GetKvs())
			return new(pb.Response), nil
		}
		if _, err := Restore(t.Context(), ask, new(pb.Summary), func(yield func(*pb.Page, error) bool) { yield(page, nil) }); err != nil {
			t.Fatal(err)
		}
	})
}

func TestBackupGoesOnWhereTheGroupSaidThoughTheResponseIsCorruptedMeanwhile(t *testing.T) {
	next := &pb.BackupRequest{Key: []byte("b")}
	ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
		backup := &pb.BackupResponse{Page: new(pb.Page), Next: next}
		if key := string(request.GetBackup().Key); key == "b" {
			backup.Next = nil
		} else if key != "" {
			t.Fatal("it goes on at", key)
		}
		return &pb.Response{Result: &pb.Response_Backup{Backup: backup}}, nil
	}
	for range Take(t.Context(), ask) {
		next.Key[0] ^= 1
	}
}

func TestCheckKnowsWhatAGroupTakes(t *testing.T) {
	value := func(size int) *pb.Page {
		const late = 1 << 52
		pair := &pb.KeyValue{Key: []byte("k"), Value: make([]byte, size), CreateRevision: late, ModRevision: late, Version: late, Lease: -1, Owner: 1 << 63}
		return &pb.Page{Kvs: []*pb.KeyValue{pair}, Leases: []*pb.SavedLease{{Id: -1}}}
	}
	leases := func(count int) *pb.Page {
		page := new(pb.Page)
		for id := range int64(count) {
			page.Leases = append(page.Leases, &pb.SavedLease{Id: id + 1})
		}
		return page
	}
	for page, takes := range map[*pb.Page]bool{
		value(kvapi.MaxRequestBytes - 11): true, value(kvapi.MaxRequestBytes + 30): false, leases(kvapi.MaxLeases): true, leases(kvapi.MaxLeases + 1): false,
	} {
		page.Summary = &pb.Summary{Index: 1 << 52, Keys: int64(len(page.Kvs)), Leases: int64(len(page.Leases)), DataBytes: 1 << 30}
		var file bytes.Buffer
		Write(&file, func(yield func(*pb.Page, error) bool) { yield(page, nil) })
		if _, err := Verify(&file); takes != (err == nil) {
			t.Error(page.SizeVT(), "bytes:", err)
		}
	}
}

func TestRestoreIsNotCalledFailedWhileItsLastStepMayArrive(t *testing.T) {
	for name, c := range map[string]struct {
		after    time.Duration
		complete bool
		want     error
	}{
		"late":     {5 * time.Second, true, nil},
		"given up": {20 * time.Second, false, ErrUnfinished},
		"no word":  {time.Hour, true, ErrUnconfirmed},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, id := time.Now(), uint32(0)
			ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
				epochs := new(pb.EpochsResponse)
				if step := request.GetRestore(); step.GetPage() != nil {
					return nil, context.DeadlineExceeded
				} else if step != nil {
					id = step.Id
				} else if time.Since(began) >= c.after {
					epochs.Epochs = []*pb.Epoch{{Restore: &pb.Restore{Id: id, Complete: c.complete}}}
				}
				return &pb.Response{Result: &pb.Response_Epochs{Epochs: epochs}}, nil
			}
			if _, err := Restore(t.Context(), ask, new(pb.Summary), func(func(*pb.Page, error) bool) {}); !errors.Is(err, c.want) {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}

func TestRestoreWaitsForALargeStateToBePutInPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, id := time.Now(), uint32(0)
		ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
			if step := request.GetRestore(); step.GetBegin() != nil {
				id = step.Id
			} else if time.Since(began) < 3*time.Minute {
				time.Sleep(10 * time.Second)
				return nil, context.DeadlineExceeded
			}
			epochs := []*pb.Epoch{{Restore: &pb.Restore{Id: id, Complete: true}}}
			return &pb.Response{Result: &pb.Response_Epochs{Epochs: &pb.EpochsResponse{Epochs: epochs}}}, nil
		}
		if _, err := Restore(t.Context(), ask, &pb.Summary{Keys: 80e6, DataBytes: 20e9}, func(func(*pb.Page, error) bool) {}); err != nil {
			t.Error(err)
		}
	})
}

func TestABackupBeginsAgainUntilItsTimeIsUp(t *testing.T) {
	for spell, want := range map[time.Duration]error{50 * time.Second: nil, time.Hour: pb.Error_ERROR_COMPACTED} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
				header, backup := &pb.Header{Epoch: 1}, &pb.BackupResponse{Page: new(pb.Page)}
				if time.Sleep(time.Second); len(request.GetBackup().Key) == 0 {
					backup.Next = &pb.BackupRequest{Key: []byte("b")}
				} else if time.Since(began) < spell {
					return &pb.Response{Header: header, Error: pb.Error_ERROR_COMPACTED}, pb.Error_ERROR_COMPACTED
				}
				return &pb.Response{Header: header, Result: &pb.Response_Backup{Backup: backup}}, nil
			}
			var err error
			for _, err = range TakeWithin(t.Context(), ask, time.Minute) {
				continue
			}
			if !errors.Is(err, want) || time.Since(began) > 70*time.Second {
				t.Errorf("overtaken for %v: %v after %v", spell, err, time.Since(began))
			}
		})
	}
}

func TestARestoreOfManySmallPagesTakesFewStepsAndNoLongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pages = 50_000
		arrived, steps, last, id := 0, 0, time.Now(), uint32(0)
		ask := func(_ context.Context, request *pb.Request) (*pb.Response, error) {
			if step := request.GetRestore(); step != nil {
				if time.Since(last) > 2*stepTime {
					t.Error("no step for", time.Since(last))
				}
				for _, pair := range step.GetPage().GetKvs() {
					if arrived++; pair.Version != int64(arrived) {
						t.Fatal("pair", pair.Version, "came as", arrived)
					}
				}
				steps, last, id = steps+1, time.Now(), step.Id
			}
			epochs := []*pb.Epoch{{Restore: &pb.Restore{Id: id, Complete: arrived == 500}}}
			return &pb.Response{Result: &pb.Response_Epochs{Epochs: &pb.EpochsResponse{Epochs: epochs}}}, nil
		}
		_, err := Restore(t.Context(), ask, new(pb.Summary), func(yield func(*pb.Page, error) bool) {
			for i := range pages {
				page := new(pb.Page)
				if number := i - (pages - 501); number > 0 {
					page.Kvs = []*pb.KeyValue{{Key: fmt.Append(nil, i), Version: int64(number)}}
				}
				if time.Sleep(time.Millisecond); !yield(page, nil) {
					return
				}
			}
		})
		if err != nil || steps > 60 {
			t.Errorf("%d steps: %v", steps, err)
		}
	})
}
