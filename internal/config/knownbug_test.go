package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
)

// The file is then the same as after a flipped bit.
func TestKnownBugAnEditOfOneBitPassesForDamage(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 3})
	edit(t, Path(dir, 0), `"8GiB"`, `"9GiB"`)
	var wrong error
	if c := mustLoad(t, Path(dir, 0)); c.Quota != 9<<30 {
		wrong = fmt.Errorf("the quota is still %d: %v", c.Quota, c.Damage)
	}
	knownbug.Shows(t, wrong)
}

func TestKnownBugSomeDamageToAConfigurationOrKeysNeedsAnOperator(t *testing.T) {
	symptoms := map[string]string{"cut before a replica": "it lists 2 replicas", "every copy of the keys is lost": "peer.key is missing"}
	for name, damage := range map[string]func(dir string, c *Config) error{
		"cut before a replica": func(dir string, _ *Config) error {
			return os.Truncate(Path(dir, 0), int64(bytes.LastIndex(contentOf(t, Path(dir, 0)), []byte("[[replicas]]"))))
		},
		"every copy of the keys is lost": func(dir string, c *Config) error {
			return errors.Join(os.RemoveAll(filepath.Join(dir, "keys", c.Name)), os.RemoveAll(c.DataDir), os.RemoveAll(c.Mark+".spare"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir, configs := mustInit(t, Plan{Replicas: 3})
			check(t, damage(dir, configs[0]))
			_, err := Load(Path(dir, 0))
			knownbug.Shows(t, knownbug.Only(t, err, symptoms[name]))
		})
	}
}
