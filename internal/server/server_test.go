package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

func TestBothClientsSeeEachOthersWrites(t *testing.T) {
	group := startGroup(t, 3)
	written := group[0].put("feeder/7", "open")
	if written.Index != 2 || written.Epoch == 1 || !timeline.IsFirst(written.Epoch, written.Index) {
		t.Errorf("a new group's first write is at %v", written)
	}
	for _, m := range group {
		m.reads("feeder/7", "open", written)
	}

	var put *clientv3.PutResponse
	etcd := group[1].etcd()
	eventually(t, func(ctx context.Context) (err error) {
		put, err = etcd.Put(ctx, "feeder/8", "closed")
		return err
	})
	got, err := group[2].native().Get(t.Context(), "feeder/8")
	must(t, err)
	if string(got.Value()) != "closed" || got.Entry().Modified < uint64(put.Header.Revision) || put.Header.RaftTerm != written.Epoch {
		t.Errorf("put %v, and got %+v", put, got)
	}
}

func TestHTTPTellsHowThingsStandAndShowsNoData(t *testing.T) {
	group := startGroup(t, 3)
	before := agree(t, group...)[0]
	written := group[0].put("secret-key", "secret-value")
	eventually(t, func(context.Context) error {
		if now := agree(t, group...)[0]; now.Index != written.Index || now.Position <= before.Position || now.Digest == before.Digest {
			return fmt.Errorf("%+v, and then %+v", before, now)
		}
		return nil
	})

	m := group[2]
	var fields map[string]any
	_, text := m.page("/status")
	must(t, json.Unmarshal([]byte(text), &fields))
	for name, like := range map[string]any{
		"name": "", "state": "", "leader": "", "digest": "",
		"epoch": 0.0, "index": 0.0, "position": 0.0, "leader_changes": 0.0, "resets": 0.0, "repair_bytes": 0.0,
	} {
		if fmt.Sprintf("%T", fields[name]) != fmt.Sprintf("%T", like) {
			t.Errorf("/status has %v for %s", fields[name], name)
		}
	}
	if fields["name"] != "r3" || fields["epoch"] != float64(written.Epoch) || fields["resets"] != 0.0 || !strings.HasPrefix(before.Leader, "r") {
		t.Errorf("/status is %s", text)
	}

	for path, want := range map[string]string{"/readyz": "ready", "/metrics": "\nkeelhaul_index 2\n", "/status": `"serving"`} {
		eventually(t, func(context.Context) error {
			code, text := m.page(path)
			if strings.Contains(text, "secret-") {
				t.Fatalf("%s shows data: %s", path, text)
			}
			if code != http.StatusOK || !strings.Contains(text, want) {
				return fmt.Errorf("%s gives %d: %s", path, code, text)
			}
			return nil
		})
		if code, _ := fetch(http.MethodPost, "http://"+m.Listen.HTTP+path, nil); code != http.StatusMethodNotAllowed {
			t.Errorf("POST %s gives %d", path, code)
		}
	}
	if m.progress.Load() == 0 {
		t.Error("a replica that serves has never told its supervisor so")
	}
}

func TestChangeOfLeaderIsCountedAndKeepsTheEpoch(t *testing.T) {
	group := startGroup(t, 3)
	written := group[0].put("feeder/7", "open")
	leader := agree(t, group...)[0].Leader
	var rest []*member
	for _, m := range group {
		if m.Name == leader {
			stop(m)
		} else {
			rest = append(rest, m)
		}
	}
	rest[0].put("feeder/8", "closed")
	rest[1].reads("feeder/7", "open", written)
	eventually(t, func(context.Context) error {
		if s := agree(t, rest...)[0]; s.Leader == leader || s.LeaderChanges == 0 || !timeline.IsFirst(s.Epoch, s.Index) || s.Resets != 0 {
			return fmt.Errorf("after %s has stopped: %+v", leader, s)
		}
		return nil
	})
}

func TestRestartKeepsDataAndEpoch(t *testing.T) {
	for _, size := range []int{1, 3} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			group := startGroup(t, size)
			written := group[0].put("feeder/7", "open")
			stop(group...)
			start(group...)
			for _, m := range group {
				m.reads("feeder/7", "open", written)
			}
			if next := group[0].put("feeder/7", "closed"); next != (client.Stamp{Epoch: written.Epoch, Index: written.Index + 1}) {
				t.Errorf("%v is followed by %v", written, next)
			}
		})
	}
}

func TestEmptiedReplicaServesAndHeals(t *testing.T) {
	for name, loseMark := range map[string]bool{"data": false, "data and mark": true} {
		t.Run(name, func(t *testing.T) {
			group := startGroup(t, 3)
			emptied := group[2]
			written := emptied.put("feeder/7", "open")
			stop(emptied)
			must(t, os.RemoveAll(emptied.DataDir))
			if loseMark {
				must(t, os.Remove(emptied.Mark))
			}
			start(emptied)
			emptied.reads("feeder/7", "open", written)
			if s := agree(t, group...)[2]; s.RepairBytes == 0 || !timeline.IsFirst(s.Epoch, s.Index) || s.Resets != 0 {
				t.Errorf("it has healed as %+v", s)
			}

			// It has healed only if the group can do without another.
			stop(group[0])
			later := emptied.put("feeder/8", "closed")
			group[1].reads("feeder/8", "closed", later)
		})
	}
}

func TestDestroyedMajorityAnnouncesANewEpoch(t *testing.T) {
	group := startGroup(t, 3)
	written := group[0].put("feeder/7", "open")
	agree(t, group...)
	stop(group[1:]...)
	for _, m := range group[1:] {
		must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark)))
	}
	start(group[1:]...)
	later := group[1].put("feeder/8", "closed")
	if later.Epoch <= written.Epoch || later.Index <= written.Index {
		t.Errorf("%v is followed by %v", written, later)
	}
	group[2].reads("feeder/7", "open", client.Stamp{Epoch: later.Epoch, Index: written.Index})
	eventually(t, func(context.Context) error {
		if s := agree(t, group...)[0]; s.Resets != 1 || s.Epoch != later.Epoch {
			return fmt.Errorf("the survivor says %+v", s)
		}
		return nil
	})
}

func TestMinorityRefusesAndEndsItsStreams(t *testing.T) {
	group := startGroup(t, 3)
	alone := group[0]
	written := alone.put("feeder/7", "open")
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	// The stock client would hide the end of a stream by opening another.
	connection := alone.etcd().ActiveConnection()
	var watch etcdserverpb.Watch_WatchClient
	eventually(t, func(context.Context) (err error) {
		create := &etcdserverpb.WatchRequest_CreateRequest{CreateRequest: &etcdserverpb.WatchCreateRequest{Key: []byte("feeder/7")}}
		if watch, err = etcdserverpb.NewWatchClient(connection).Watch(ctx); err == nil {
			_ = watch.Send(&etcdserverpb.WatchRequest{RequestUnion: create}) // Recv has the error
			_, err = watch.Recv()
		}
		return err
	})

	stop(group[1:]...)
	if response, err := watch.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the watch gets %v, %v", response, err)
	}
	eventually(t, func(context.Context) error {
		if code, text := alone.page("/readyz"); code != http.StatusServiceUnavailable || !strings.Contains(text, "{r2 r3}") {
			return fmt.Errorf("/readyz gives %d: %s", code, text)
		}
		return nil
	})
	kv := etcdserverpb.NewKVClient(connection)
	_, putErr := kv.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("feeder/7"), Value: []byte("closed")})
	_, getErr := kv.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("feeder/7"), Serializable: true})
	if status.Code(putErr) != codes.Unavailable || status.Code(getErr) != codes.Unavailable {
		t.Errorf("a put gets %v, and a serializable read %v", putErr, getErr)
	}

	start(group[1])
	alone.reads("feeder/7", "open", written)
}

func TestTakenPortIsAnError(t *testing.T) {
	m := newGroup(t, 1)[0]
	taken, err := net.Listen("tcp", m.Listen.Peer)
	must(t, err)
	defer taken.Close()
	if err := Run(t.Context(), m.Config, func(uint64) {}); err == nil {
		t.Error("it ran on ports that are taken")
	}
}

// The spare copies hold secrets, and are written wherever these paths lead.
func TestCorruptionInThePathsChangesTheSettings(t *testing.T) {
	m := newGroup(t, 1)[0]
	s := newServer(m.Config)
	for _, path := range []*string{&m.Config.DataDir, &m.Config.Mark} {
		before := s.settings()
		if *path += "x"; s.settings() == before {
			t.Errorf("%s goes unnoticed", *path)
		}
	}
}

// Only the server itself may close its batcher. A flag that corruption has set would refuse every request for good.
func TestBatcherThatClosesByItselfEndsTheWorker(t *testing.T) {
	m := newGroup(t, 1)[0]
	s := newServer(m.Config)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if err := s.run(ctx, func(uint64) { s.batcher.Close() }); !errors.Is(err, errDamaged) {
		t.Errorf("it ends with %v", err)
	}
}
