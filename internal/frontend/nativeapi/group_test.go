package nativeapi

import (
	"testing"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
	"github.com/keelhaul/keelhaul/internal/frontend/backend/backendtest"
	"github.com/keelhaul/keelhaul/internal/kv"
)

func TestTheNameOfTheGroupOutlivesRotInAnyCopy(t *testing.T) {
	for name, rot := range map[string]func(*Service, *backendtest.Backend){
		"name":          func(s *Service, _ *backendtest.Backend) { s.group = "3" },
		"checksum":      func(s *Service, _ *backendtest.Backend) { s.check = "3" },
		"configuration": func(_ *Service, b *backendtest.Backend) { b.SetGroup(backend.Group{ID: 3}) },
	} {
		b := backendtest.New(kv.Limits{})
		s := New(b, nil)
		rot(s, b)
		if got := s.groupHeaders(); got["keelhaul-group"][0] != "1" || got["keelhaul-check"][0] != pb.GroupCheck("1") {
			t.Errorf("with rot in the %s: %v", name, got)
		}
		b.Close()
	}
}
