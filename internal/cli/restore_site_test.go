package cli

import (
	"path/filepath"
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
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
