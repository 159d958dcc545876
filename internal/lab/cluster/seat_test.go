package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// An edit that keeps the length counts as damage, and the replica would go on with the old settings.
func TestSettingsAlwaysChangeTheLengthOfTheFile(t *testing.T) {
	const old = "history = \"256MiB\"\n"
	for _, line := range []string{`history = "1GiB"`, `history = "32MiB"`, `history = "512MiB"`} {
		s := &seat{}
		s.path = filepath.Join(t.TempDir(), "r1.toml")
		if err := os.WriteFile(s.path, []byte(old), 0o644); err != nil {
			t.Fatal(err)
		}
		err := s.prependSettings(line)
		if text, _ := os.ReadFile(s.path); err != nil || len(text) == len(old) || strings.TrimSpace(string(text)) != line {
			t.Errorf("%s leaves %q: %v", line, text, err)
		}
	}
}
