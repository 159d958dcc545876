package upgrade

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/format"
)

func TestAnEarlierReleasesBackupIsRestored(t *testing.T) {
	for version := 3; version < format.Disk; version++ {
		t.Run(fmt.Sprint("format=", version), func(t *testing.T) { restoreBackup(t, version) })
	}
}

func restoreBackup(t *testing.T, version int) {
	t.Run("into a new group", func(t *testing.T) {
		stored, before := unpack(t, version, 1)
		g := newGroup(t, *current, 1)
		g.command(fmt.Sprint("init --dir . --secure-clients --replicas 1 --base-port ", g.basePort))
		g.start()
		g.agree()
		g.command("restore " + stored.path(lastBackup))
		g.checkRestored(before)
	})
	t.Run("into its own", func(t *testing.T) {
		g, before := unpack(t, version, 1)
		g.start()
		g.agree()
		g.ask("client", `delete_range{key:"a" range_end:"m"}`)
		g.ask("client", `put{key:"later"}`)
		g.command("restore --replace " + lastBackup)
		g.checkRestored(before)
	})
}

// checkRestored repeats the questions about present keys and leases, which are all that a backup has.
func (g *group) checkRestored(before *record) {
	g.t.Helper()
	keys, leases := 0, 0
	for _, x := range before.Reads {
		request := must(pb.UnwrapRequest(x.Request))
		present := request.GetRange() != nil && request.GetRange().Revision == 0 || request.GetLeaseTimeToLive() != nil
		if !present || x.Client != "client" {
			continue
		}
		got, want := g.send(x.Client, 0, x.Request), lasting(decode(x.Response))
		if got.Header.Epoch <= before.Epoch || got.Header.Index <= before.Index {
			g.t.Fatalf("the group stood at %d/%d, and is at %v", before.Epoch, before.Index, got.Header)
		}
		if !proto.Equal(lasting(got), want) {
			g.t.Fatalf("%v gives %.2000v,\nnot %.2000v", request, got, want)
		}
		if keys += len(got.GetRange().GetKvs()); got.GetLeaseTimeToLive() != nil {
			leases++
		}
	}
	if keys == 0 || leases == 0 {
		g.t.Errorf("%d keys and %d leases were compared", keys, leases)
	}
}
