package config

import (
	"path/filepath"
	"testing"
)

func TestEachReserveOutranksAllThatMayHaveBeenMadeBefore(t *testing.T) {
	for earlier, want := range map[bool][]uint8{false: {1, 1, 2, 3}, true: {2, 2, 3, 4}} {
		dir := filepath.Join(t.TempDir(), "north")
		_, err := Init(Plan{Dir: dir, Replicas: 1, BasePort: 2379}, func(*Config) error { return nil })
		check(t, err)
		authority, err := OpenAuthority(dir)
		if check(t, err); earlier {
			authority.self.certificate.URIs = nil
		}
		for i, address := range []string{"south:2379", "south:2379", "west:2379", "south:2379"} {
			if got, err := authority.numberReserve(address); err != nil || got != want[i] {
				t.Error(earlier, i, got, err)
			}
		}
	}
}
