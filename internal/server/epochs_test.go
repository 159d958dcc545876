package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
)

func TestRestoredRevisionsOf16DigitsDoNotFallIfAllDataIsLost(t *testing.T) {
	slow.Test(t)
	longRevisionsOutliveAWipe(t, func(string) {})
}

// longRevisionsOutliveAWipe lets meanwhile change the directory beside the keys, while the replica is stopped.
func longRevisionsOutliveAWipe(t *testing.T, meanwhile func(kept string)) {
	path := filepath.Join(t.TempDir(), "backup")
	file, err := os.Create(path)
	must(t, err)
	_, err = backup.Write(file, func(yield func(*pb.Page, error) bool) {
		yield(&pb.Page{Summary: &pb.Summary{Epoch: 1_790_000_000, Index: 1_790_000_000_000_000}}, nil)
	})
	must(t, errors.Join(err, file.Close()))

	m := startGroup(t, 1)[0]
	m.says("restored", "restore", path)
	before, err := m.native().Do(t.Context(), client.Get("k"))
	must(t, err)
	stop(m)
	must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark), os.Remove(RunFile(m.Config))))
	meanwhile(filepath.Dir(m.LandmarkFile()))
	start(m)
	agree(t, m)
	after, err := m.native().Do(t.Context(), client.Get("k"))
	if must(t, err); after.Stamp.Index < before.Stamp.Index {
		t.Errorf("the index fell from %d to %d", before.Stamp.Index, after.Stamp.Index)
	}
}

// Format 6 kept no landmark, but an empty file.
func TestAnEarlierReleasesNoteOf16DigitsStillRaisesTheIndex(t *testing.T) {
	m := startGroup(t, 1)[0]
	stop(m)
	must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark), os.Remove(RunFile(m.Config)), os.RemoveAll(m.LandmarkFile())))
	kept := filepath.Dir(m.LandmarkFile())
	must(t, errors.Join(os.MkdirAll(kept, 0o700), os.WriteFile(filepath.Join(kept, m.GroupName()+".long-revisions"), nil, 0o600)))
	start(m)
	agree(t, m)
	read, err := m.native().Do(t.Context(), client.Get("k"))
	if must(t, err); read.Stamp.Index < timeline.Short {
		t.Errorf("the index is %d", read.Stamp.Index)
	}
}

// deploy/alerts_test.yml shows that such metrics page.
func TestMetricsShowThatARollCallLacksAConfirmedIndex(t *testing.T) {
	m := startGroup(t, 1)[0]
	shows := func(layout string, args ...any) {
		t.Helper()
		eventually(t, func(context.Context) error {
			if _, text := fetch(http.MethodGet, "http://"+m.Listen.HTTP+"/metrics", nil); !strings.Contains(text, fmt.Sprintf(layout+"\n", args...)) {
				return fmt.Errorf("the metrics lack "+layout, args...)
			}
			return nil
		})
	}
	m.says("OK", "put", "feeder/7", "open")
	shows("keelhaul_confirmed_index 2")

	stop(m)
	must(t, errors.Join(os.RemoveAll(m.DataDir), os.Remove(m.Mark), os.Remove(RunFile(m.Config)), Format(m.Config)))
	start(m)
	agree(t, m)
	read, err := m.native().Do(t.Context(), client.Get("feeder/7"))
	must(t, err)
	shows(`keelhaul_roll_call_kept_index{epoch="%d"} 1`, read.Stamp.Epoch)
	shows(`keelhaul_roll_call_opened_index{epoch="%d"} %g`, read.Stamp.Epoch, float64(read.Stamp.Index))
}

func TestARevisionOfEpochOneShowsNoLossInAGroupThatWasFoundedApart(t *testing.T) {
	configs, err := config.Init(config.Plan{Dir: t.TempDir(), Replicas: 1, BasePort: 2379}, Format)
	must(t, err)
	witnesses := func(revision int64) uint64 {
		s := newServer(configs[0])
		defer s.replica.Close()
		s.onLostRevision(revision)
		return s.metrics.lostRevisions.Load()
	}
	before, note := witnesses(2), configs[0].FoundedApartNote()
	must(t, errors.Join(os.MkdirAll(filepath.Dir(note), 0o700), os.WriteFile(note, nil, 0o600)))
	lowest := timeline.Of(0).At(timeline.Epoch(protocol.Built.Seconds(), 0))
	if small, later := witnesses(2), witnesses(int64(lowest)); before != 1 || small != 0 || later != 1 {
		t.Errorf("revision 2 counts %d times without the note and %d with it, and one of a later epoch %d times", before, small, later)
	}
}
