package upgrade

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
)

// A midway archive is of a group that was killed between the slices of two revisions. The one before
// last deleted all keys under range/, and the last ended the lease of those under leased/.
const (
	firstMidway          = 7
	manyKeys, keptKeys   = 100_000, 100
	midwayLease, perStep = 7, 100
)

func midwayArchive(version, size int) string {
	return fmt.Sprintf("testdata/format-%d-midway-group-of-%d.tar.zst", version, size)
}

func TestMakeArchivesMidway(t *testing.T) {
	if !*remake {
		t.Skip("run by testdata/make.sh")
	}
	for _, size := range []int{1, 3} {
		m := &maker{group: newGroup(t, *earlier, size)}
		m.command(fmt.Sprintf("init --dir . --secure-clients --replicas %d --base-port %d", size, m.basePort))
		m.start()
		m.agree()
		m.ask("client", "lease_grant{id:%d ttl:86400}", midwayLease)
		m.fill("kept/", keptKeys, 0)
		m.fill("range/", manyKeys, 0)
		m.fill("leased/", manyKeys, midwayLease)
		m.Epochs = must(proto.Marshal(m.ask("client", "epochs{}")))
		m.ask("client", `delete_range{key:"range/" range_end:"range0"}`)
		header := m.ask("client", "lease_revoke{id:%d}", midwayLease).Header
		m.BasePort, m.Epoch, m.Index = m.basePort, header.Epoch, header.Index
		for m.storedKeys() > 3*manyKeys/2 {
		}
		m.kill()
		m.pack(midwayArchive(*earlierFormat, size))
	}
}

func (m *maker) fill(prefix string, keys, lease int) {
	for first := 0; first < keys; first += perStep {
		var puts strings.Builder
		for i := first; i < first+perStep; i++ {
			fmt.Fprintf(&puts, `success{put{key:"%s%06d" value:"v" lease:%d}}`, prefix, i, lease)
		}
		must(0, m.ask("client", "txn{%s}", &puts).Err())
	}
}

// storedKeys counts the unswept ones too.
func (g *group) storedKeys() int64 { return g.ask("client", "status{}").GetStatus().GetKeys() }

func TestAGroupThatStoppedBetweenSlicesOpensWholeAndFinishesThem(t *testing.T) {
	for version := firstMidway; version < format.Disk; version++ {
		for _, size := range []int{1, 3} {
			t.Run(fmt.Sprintf("format=%d/replicas=%d", version, size), func(t *testing.T) {
				g, before := unpackFile(t, midwayArchive(version, size), size)
				if size > 1 {
					g.checkEachIsMidway(before)
				}
				g.start()
				g.checkVisibleKeys(before)
				eventually(t, func(context.Context) error {
					if keys := g.storedKeys(); keys != keptKeys {
						return fmt.Errorf("%d keys are stored", keys)
					}
					return nil
				})
				g.agree()
				g.checkEpochs(before, false)
				g.checkVisibleKeys(before)
				g.checkDeletions(before.Index-1, "range/")
				g.checkDeletions(before.Index, "leased/")
				g.checkNoRepair(false)
				must(0, g.ask("client", "lease_grant{id:%d ttl:60}", midwayLease).Err())
			})
		}
	}
}

// checkEachIsMidway starts each replica alone, so that it replays its own log and makes no further slice.
func (g *group) checkEachIsMidway(before *record) {
	for seat := range g.size {
		g.startReplica(seat)
		eventually(g.t, func(context.Context) error {
			var at struct{ Epoch, Index, Keys uint64 }
			cluster.ReadDetail(g.endpoint(seat), &at)
			if at.Epoch != before.Epoch || at.Index != before.Index || at.Keys <= manyKeys+keptKeys {
				return fmt.Errorf("%s is at %v, and not amid both endings at %d/%d", cluster.Name(seat), at, before.Epoch, before.Index)
			}
			return nil
		})
		g.kill()
	}
	g.checkNoRepair(false)
}

// insist repeats a read while the group is too busy for it.
func (g *group) insist(layout string, args ...any) (response *pb.Response) {
	eventually(g.t, func(ctx context.Context) (err error) {
		if response, err = g.try(ctx, "client", 0, wrap(layout, args...)); err == nil && errors.Is(response.Err(), pb.Error_ERROR_BUSY) {
			return response.Err()
		}
		return err
	})
	return response
}

func (g *group) checkVisibleKeys(before *record) {
	for back := range uint64(3) {
		got := g.insist(`range{key:"\0" range_end:"\0" count_only:true revision:%d}`, before.Index-back)
		if want := int64(keptKeys + back*manyKeys); got.GetRange().GetCount() != want {
			g.t.Errorf("%d revisions ago there were %d keys, and it answers %v", back, want, got)
		}
	}
}

// checkDeletions demands that a revision deleted each key of a prefix once, and did nothing else.
func (g *group) checkDeletions(revision uint64, prefix string) {
	seen := 0
	for step := int64(0); ; {
		response := g.insist(`history{key:"\0" range_end:"\0" start_revision:%d start_step:%d in_pieces:true max_bytes:1}`, revision, step)
		piece := response.GetHistory()
		for _, event := range piece.GetEvents() {
			if string(event.Kv.Key) != fmt.Sprintf("%s%06d", prefix, seen) || event.Kv.Version != 0 || uint64(event.Kv.ModRevision) != revision {
				g.t.Fatalf("event %d of revision %d is %v", seen, revision, event)
			}
			seen++
		}
		if step = piece.GetNextStep(); uint64(piece.GetNextRevision()) != revision {
			break
		}
	}
	if seen != manyKeys {
		g.t.Errorf("revision %d has %d events", revision, seen)
	}
}
