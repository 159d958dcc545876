package cli

import (
	"net"
	"net/netip"
	"path/filepath"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/server/room"
)

func TestAnEndpointWithoutASitesIdIsJudgedByItsMembers(t *testing.T) {
	configs, err := config.Init(config.Plan{Dir: filepath.Join(t.TempDir(), "north"), Replicas: 1, BasePort: 2379}, func(*config.Config) error { return nil })
	if err != nil {
		t.Fatal(err)
	}
	for url, want := range map[string]bool{"https://127.0.0.1:2379": true, "https://127.0.0.1:2479": false} {
		answer := &pb.MembersResponse{GroupId: configs[0].GroupID(), Members: []*pb.Member{{Name: "r1", ClientUrl: url}}}
		if got := (sighting{MembersResponse: answer}).isOf(configs[0]); got != want {
			t.Errorf("with r1 at %s: %v", url, got)
		}
	}
}

func TestANameWithUnroutedAddressesLeadsOnlyToThoseThatHaveAnswered(t *testing.T) {
	var seen []sighting
	for i := range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		seen = append(seen, sighting{target: target{address: "grid.test:1", ip: netip.MustParseAddrPort(listener.Addr().String()), unrouted: i > 0}})
	}
	r := &run{endpoints: []string{"grid.test:1"}}
	if unknown := r.strangers(seen); len(unknown) != 3 {
		t.Errorf("before any answer: %v", unknown)
	}
	seen[0].MembersResponse = new(pb.MembersResponse)
	if unknown := r.strangers(seen); len(unknown) != 0 {
		t.Error(unknown)
	}
	for range 20 {
		conn, err := dialSighted(seen)(t.Context(), "grid.test:1")
		if err != nil {
			t.Fatal(err)
		}
		if conn.Close(); conn.RemoteAddr().String() != seen[0].ip.String() {
			t.Fatal("it dialled", conn.RemoteAddr())
		}
	}
}

func TestARestoreNeedsRoomOnAMajorityAndCountsADiskOnce(t *testing.T) {
	members := []*pb.Member{{Name: "r1"}, {Name: "r2"}, {Name: "r3"}, {Name: "r4", Standby: true}}
	for _, c := range []struct {
		reports       map[string]room.Report
		enough, short bool
	}{
		{map[string]room.Report{"r1": {Disk: "a", FreeBytes: 10}, "r2": {Disk: "b", FreeBytes: 10}}, true, false},
		{map[string]room.Report{"r1": {Disk: "a", FreeBytes: 19}, "r2": {Disk: "a", FreeBytes: 19}}, false, true},
		{map[string]room.Report{"r1": {Disk: "a", FreeBytes: 20}, "r2": {Disk: "a", FreeBytes: 20}, "r3": {Disk: "b"}}, true, true},
		{map[string]room.Report{"r1": {Disk: "a", FreeBytes: 10}, "r2": {Disk: "b"}, "r4": {Disk: "c", FreeBytes: 10}}, false, true},
		{map[string]room.Report{"r1": {Disk: "a", FreeBytes: 4, OwnBytes: 11}, "r2": {Disk: "b", OwnBytes: 15}, "r3": {Disk: "c", OwnBytes: 14}}, true, true},
		{nil, false, false},
	} {
		if enough, short := judgeRoom(members, c.reports, need{each: 10, kept: 5}); enough != c.enough || (short != nil) != c.short {
			t.Error(c.reports, enough, short)
		}
	}
	for planned, want := range map[uint64]bool{0: false, 12: true, 13: false} {
		if enough, _ := judgeRoom(members[:1], map[string]room.Report{"r1": {FreeBytes: 8, OwnBytes: 4}}, need{10, 5, planned}); enough != want {
			t.Error(planned, enough)
		}
	}
}
