package config

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/keelhaul/keelhaul/internal/config/manifest"
)

// changing is a group of three, whose authority has evicted r3 but has told nobody.
func changing(t *testing.T) (dir string, first *Config, evicted *manifest.Manifest) {
	dir = t.TempDir()
	configs, err := Init(Plan{Dir: dir, Replicas: 3, BasePort: 2379}, func(*Config) error { return nil })
	authority, failure := OpenAuthority(dir)
	if err != nil || failure != nil {
		t.Fatal(err, failure)
	}
	maker, founding, _ := authority.Manifests()
	if evicted, err = maker.Sign(founding.Remove(2, true)); err != nil {
		t.Fatal(err)
	}
	return dir, configs[0], evicted
}

func TestManifestOutlivesDataAndMark(t *testing.T) {
	dir, c, evicted := changing(t)
	c.Adopt(evicted.TextFor(0, ""))
	for _, path := range c.spareManifests() {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	if c, err := Load(Path(dir, 0)); err != nil || len(c.Members()) != 2 {
		t.Fatal("it has forgotten the manifest", err)
	}
}

func TestOnlyAWholeManifestOfTheGroupIsObeyed(t *testing.T) {
	dir, c, evicted := changing(t)
	_, _, foreign := changing(t)
	authority, _ := OpenAuthority(dir)
	maker, _, _ := authority.Manifests()
	proposal, _ := maker.Propose(evicted)
	text := evicted.TextFor(0, "")
	for _, bad := range [][]byte{evicted.TextFor(2, ""), foreign.TextFor(0, ""), append(proposal, text[len(evicted.Public()):]...)} {
		if c.Adopt(bad); c.Manifest().Number() != 0 {
			t.Fatalf("it obeys %s", bad)
		}
	}
	for bit := range 8 * len(text) {
		flipped := bytes.Clone(text)
		flipped[bit/8] ^= 1 << (bit % 8)
		if m := c.openManifest(flipped); m != nil && !bytes.Equal(m.TextFor(0, ""), text) {
			t.Fatalf("it obeys %s", flipped)
		}
	}
	if c.Adopt(append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)); c.Manifest().Number() != 1 {
		t.Fatal("it does not obey a manifest that an editor has saved")
	}
}

func TestRottenManifestHealsFromAnyOneCopy(t *testing.T) {
	_, c, evicted := changing(t)
	text := evicted.TextFor(0, "")
	c.Adopt(text)
	paths := append(c.spareManifests(), c.keptManifest(), "memory")
	for _, spared := range paths {
		for _, path := range paths[:3] {
			if path != spared {
				os.WriteFile(path, []byte("rot"), 0o600)
			}
		}
		if c.Manifest().Members[1].Seat = 2; spared != "memory" {
			c.Manifest().Public()[9] ^= 1
		}
		c.ReviewManifest()
		for _, path := range paths[:3] {
			if found, _ := os.ReadFile(path); !bytes.Equal(found, text) || c.Manifest().Lists(2, "") || !c.ManifestLasts() {
				t.Fatalf("with only %s intact, %s is not mended", spared, path)
			}
		}
	}
}

// Root's copy has the same mode, and a replica reads it as a member of the directory's group.
func TestAManifestCanBeReadOnceRootHasCopiedIt(t *testing.T) {
	dir, c, evicted := changing(t)
	authority, _ := OpenAuthority(dir)
	if err := authority.Keep(evicted); err != nil {
		t.Fatal(err)
	}
	if info, err := os.Stat(filepath.Join(c.Dir, ManifestFile)); err != nil || info.Mode() != 0o640 {
		t.Error(info, err)
	}
}

func TestReplicaThatCannotKeepItsManifestSaysSo(t *testing.T) {
	_, c, evicted := changing(t)
	os.WriteFile(c.Dir+KeptSuffix, nil, 0o600)
	text := evicted.TextFor(0, "")
	if damage := c.ReviewManifest(text); len(damage) != 1 || c.ManifestLasts() || c.Manifest().Number() != 1 {
		t.Fatal(damage)
	}
	os.WriteFile(filepath.Join(c.Dir, ManifestFile), text, 0o600)
	if damage := c.ReviewManifest(); len(damage) != 0 || !c.ManifestLasts() {
		t.Fatal(damage)
	}
}

func TestNewcomerHasTheSettingsOfTheOthers(t *testing.T) {
	dir, _, _ := changing(t)
	text, _ := os.ReadFile(Path(dir, 0))
	for old, edited := range map[string]string{`"8GiB"`: `"20GiB"`, "# old_disks = 4": "old_disks = 0\n\n", `"never"`: `"15s"  `} {
		text = bytes.Replace(text, []byte(old), []byte(edited), 1)
	}
	os.WriteFile(Path(dir, 0), text, 0o644)
	authority, _ := OpenAuthority(dir)
	member, err := authority.Newcomer(11, "", 0)
	again, _ := authority.Newcomer(11, "127.0.0.1", 0)
	c, failure := Load(Path(dir, 11))
	if err != nil || failure != nil || member != again {
		t.Fatal(member, again, err, failure)
	}
	if c.Quota != 20<<30 || c.MostOldDisks() != 0 || c.GiveUpAfter == 0 || !c.ShortRevisions || c.Listen.Client != "127.0.0.1:2489" || c.IsMember() || c.Removed() {
		t.Fatalf("%+v", c)
	}
}

// A command may ask before the replica's first review.
func TestManifestIsKnownToLastRightAfterAStart(t *testing.T) {
	dir, c, evicted := changing(t)
	c.Adopt(evicted.TextFor(0, ""))
	c, err := Load(Path(dir, 0))
	if err != nil {
		t.Fatal(err)
	}
	if c.Adopt(evicted.TextFor(0, "")); !c.ManifestLasts() {
		t.Error("it says that it would forget the manifest")
	}
}
