package config

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestAGroupIsNamedByItsPlanOrItsDirectory(t *testing.T) {
	for _, c := range []struct{ dir, given, want, refusal string }{
		{dir: "north", want: "north"},
		{dir: "north", given: "Región Sur 2", want: "Región Sur 2"},
		{dir: `a"b`},
		{dir: "north", given: "a\"\nquota = \"1KiB", refusal: "may have only 64 letters"},
	} {
		made, err := Init(Plan{Dir: filepath.Join(t.TempDir(), c.dir), Replicas: 1, BasePort: 2379, Region: c.given}, func(*Config) error { return nil })
		if c.refusal != "" {
			if err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("%+v: %v", c, err)
			}
		} else if err != nil || made[0].Region != c.want {
			t.Errorf("%+v: %v, %v", c, made, err)
		}
	}
}
