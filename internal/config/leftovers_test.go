package config

import (
	"os"
	"testing"
)

func TestOnlyFilesThatALostConfigurationLeadsToAreLeftovers(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	path := Path(dir, 0)
	expect := func(refused bool, what, dataDir, mark string) {
		t.Helper()
		c, err := LoadAt(path, dataDir, mark)
		check(t, err)
		if err := c.CheckLeftovers("log"); (err != nil) != refused {
			t.Errorf("%s: %v", what, err)
		}
	}
	expect(false, "init's paths", "", "")
	expect(false, "other paths by flags", dir+"/data", dir+"/mark")
	edit(t, path, `data_dir = "r1"`, `data_dir = "elsewhere"`)
	expect(true, "an edited path", "", "")
	expect(false, "an edited path that a flag overrides", dir+"/data", "")
	check(t, os.Rename(dir+"/r1", dir+"/elsewhere"))
	expect(false, "a finished move", "", "")
	check(t, os.Symlink("elsewhere", dir+"/r1"))
	expect(false, "a link to the new place", "", "")

	// A renewal puts the configuration of its day into the copy among the keys.
	authority, err := OpenAuthority(dir)
	check(t, err)
	check(t, authority.RenewReplica(0, nil))
	check(t, os.Remove(dir+"/r1"))
	edit(t, path, `"elsewhere"`, `"third"`)
	expect(true, "files at the path of the last renewal", "", "")
}
