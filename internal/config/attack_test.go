package config

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// Random bytes are sometimes printable, and a host or a path may hold almost any character.
func TestShortRunOfPrintableBytesIsDamage(t *testing.T) {
	slow.Test(t)
	t.Parallel()
	dir, _ := mustInit(t, Plan{Replicas: 3})
	path := Path(dir, 2)
	c, text := started(t, path), contentOf(t, path)
	for _, run := range []string{"x", "#", "Kq7z", "Kq7z$"} {
		for at := range len(text) + 1 {
			garbled := slices.Concat(text[:at], []byte(run), text[min(at+len(run), len(text)):])
			parsed, err := parse(garbled, dir)
			if bytes.Equal(garbled, text) || err == nil && len(garbled) > len(text) {
				continue // no change, or a comment at the end
			}
			// Five bytes are as many as an operator retypes, but these cannot be part of a host.
			if len(run) == 5 && (err != nil || slices.Equal(parsed.Replicas, c.Replicas)) {
				continue
			}
			if isEdit(text, garbled, err == nil) {
				t.Fatalf("%q passes for an edit", garbled[max(at-20, 0):min(at+10, len(garbled))])
			}
		}
	}
	for _, setting := range []string{`data_dir = "`, `keys = "`, `group = "`, `peer = "127.`} {
		at := bytes.LastIndex(text, []byte(setting)) + len(setting)
		check(t, os.WriteFile(path, slices.Concat(text[:at], []byte("E"), text[at+1:]), 0))
		survives(t, c, setting, path)
	}
}

func TestShortEditsTakeEffect(t *testing.T) {
	for _, replacements := range [][]string{
		{`"never"`, `"1m30s"`},
		{"secure_clients = false\n\n", "secure_clients = true \n\n"},
		{"# http", "  http"},
		{"127.0.0.1:2380", "127.0.0.12:380"},
		{"127.0.0.1:2380", "localhost:2380"},
		{"127.0.0.1:2380", "n1.example.:2380"},
		{"127.0.0.1:2380", "[fe80::1%eth0]:2380"},
		{"\nhttp = \"127.0.0.1:2401", "\nhttp = \"127.0.0.1:241"},
		{"\nhttp = \"127.0.0.1:2401", "\nhttp = \"127.0.0.1:24010"},
	} {
		dir, _ := mustInit(t, Plan{Replicas: 3})
		edit(t, Path(dir, 2), replacements...)
		if len(replacements[0]) == len(replacements[1]) {
			confirm(t, Path(dir, 2))
		}
		if c := mustLoad(t, Path(dir, 2)); len(c.Damage) > 0 {
			t.Errorf("%q: %v", replacements, c.Damage)
		}
	}
}

// The names sdb and sdc are one bit apart. To ignore the edit is to start on an empty directory.
func TestMovedFilesConfirmAnEditOfOneBit(t *testing.T) {
	for _, setting := range []string{`data_dir = "`, `mark = "`} {
		dir, _ := mustInit(t, Plan{Replicas: 3})
		path := ownMachine(t, dir)
		machine := filepath.Dir(path)
		edit(t, path, setting, setting+"sdb/")
		started(t, path)
		check(t, os.CopyFS(machine+"/sdc", os.DirFS(machine+"/sdb")))
		edit(t, path, "sdb", "sdc")
		c := started(t, path)
		if len(c.Damage) > 0 || !strings.Contains(c.DataDir+c.Mark, "/sdc/") {
			t.Fatal(c.DataDir, c.Mark, c.Damage)
		}
		edit(t, path, "sdc", "sdb")
		survives(t, c, "a flip that leads to the files that were left behind", path)
	}
}

func TestOwnConfigurationAndKeysAreRefusedAsDataOrMark(t *testing.T) {
	dir, _ := mustInit(t, Plan{Replicas: 1})
	for _, name := range []string{"r1.toml", "keys/r1", "keys/r1/secret", "keys/r1/spare"} {
		path := filepath.Join(dir, name)
		for _, flags := range [][2]string{{path, ""}, {"", path}} {
			if _, err := LoadAt(Path(dir, 0), flags[0], flags[1]); err == nil || !strings.Contains(err.Error(), path) {
				t.Errorf("%q: %v", flags, err)
			}
		}
	}
}

func TestSpareCopiesGoOnlyIntoPrivateFiles(t *testing.T) {
	dir, configs := mustInit(t, Plan{Replicas: 1})
	spares, bystander := configs[0].SparePaths(), filepath.Join(dir, "bystander")
	for _, path := range []string{spares[0], bystander} {
		check(t, os.WriteFile(path, []byte("rot"), 0o600))
	}
	check(t, os.Chmod(spares[0], 0o644))
	check(t, os.Remove(spares[1]))
	check(t, os.Symlink(bystander, spares[1]))
	started(t, Path(dir, 0))
	for _, path := range spares {
		if info, err := os.Lstat(path); err != nil || info.Mode() != 0o600 || readSpare(path) == nil {
			t.Error(path, info.Mode(), err)
		}
	}
	if string(contentOf(t, bystander)) != "rot" {
		t.Error("the secrets were written through a link")
	}
}
