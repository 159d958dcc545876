package security

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/server"
)

// These tests make mistakes in the configuration and the keys, and damage them.

// withPreciousKey starts a group with one key, and returns a check that the
// key is still there, in the first epoch, with every replica serving.
func withPreciousKey(t *testing.T, replicas int) (g *group, intact func()) {
	g = startGroup(t, replicas, false)
	c := must(client.New(client.Config{Endpoints: g.Endpoints(), Timeout: patience}))
	t.Cleanup(func() { c.Close() })
	must(c.Put(t.Context(), "precious", []byte("1")))
	return g, func() {
		t.Helper()
		g.awaitServing()
		if got := must(c.Get(t.Context(), "precious")); string(got.Value()) != "1" || !timeline.IsFirst(got.Stamp.Epoch, got.Stamp.Index) {
			t.Fatalf("the key is %q, in epoch %d", got.Value(), got.Stamp.Epoch)
		}
	}
}

func (g *group) killAll() (restart func()) {
	var restarts []func()
	for seat := range g.Endpoints() {
		restarts = append(restarts, g.Kill(seat))
	}
	return func() {
		for _, restart := range restarts {
			restart()
		}
	}
}

func (g *group) rewrite(name string, change func([]byte) []byte) (undo func()) {
	path := filepath.Join(g.Dir(), name)
	write := func(content []byte) {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			g.t.Fatal(err)
		}
	}
	before := must(os.ReadFile(path))
	write(change(bytes.Clone(before)))
	return func() { write(before) }
}

// flipAfter flips the lowest bit of the byte that follows some text.
func flipAfter(text string) func([]byte) []byte {
	return func(content []byte) []byte {
		content[bytes.Index(content, []byte(text))+len(text)] ^= 1
		return content
	}
}

func (g *group) awaitDamagedFiles(seat int, want ...string) {
	g.t.Helper()
	eventually(g.t, func(context.Context) error {
		var status struct {
			Name    string
			Damaged []string `json:"damaged_files"`
		}
		err := json.Unmarshal(g.page(seat, "/status"), &status)
		if err != nil || status.Name != cluster.Name(seat) || !slices.Equal(status.Damaged, want) {
			return fmt.Errorf("%s shows %+v, not %q", cluster.Name(seat), status, want)
		}
		if !bytes.Contains(g.page(seat, "/metrics"), fmt.Appendf(nil, "\nkeelhaul_damaged_files %d\n", len(want))) {
			return errors.New("the metric disagrees")
		}
		if len(want) > 0 && !bytes.Contains(must(os.ReadFile(filepath.Join(g.logs, cluster.Name(seat)+".log"))), []byte("event=file-damaged")) {
			return errors.New("the log says nothing")
		}
		return nil
	})
}

func TestEditedGroupSizeIsRefused(t *testing.T) {
	g, intact := withPreciousKey(t, 5)
	restart := g.killAll()
	files := func() map[string]string {
		all := map[string]string{}
		filepath.WalkDir(g.Dir(), func(path string, entry fs.DirEntry, _ error) error {
			info := must(entry.Info())
			all[path] = fmt.Sprint(info.Size(), info.ModTime())
			return nil
		})
		return all
	}
	for size, change := range map[int]func([]byte) []byte{
		3: func(text []byte) []byte {
			kept, _, _ := bytes.Cut(text, []byte("[[replicas]]\nname = \"r4\""))
			return kept
		},
		7: func(text []byte) []byte {
			for n := 6; n <= 7; n++ {
				text = fmt.Appendf(text, "\n[[replicas]]\nname = 'r%d'\nclient = '127.0.0.%[1]d:1'\npeer = '127.0.0.%[1]d:2'\nhttp = '127.0.0.%[1]d:3'\n", n)
			}
			return text
		},
	} {
		undo := g.rewrite("r1.toml", change)
		before := files()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		output, err := exec.CommandContext(ctx, *binary, "serve", "--config", config.Path(g.Dir(), 0)).CombinedOutput()
		cancel()
		if want := fmt.Sprintf("lists %d replicas", size); err == nil || !strings.Contains(string(output), want) || !strings.Contains(string(output), "group of 5") {
			t.Fatalf("with %d replicas: %v\n%s", size, err, output)
		}
		if !maps.Equal(files(), before) {
			t.Fatal("it refused, but changed a file")
		}
		undo()
	}
	restart()
	intact()
}

func TestRotInEveryReplicasFilesIsReportedAndSurvived(t *testing.T) {
	g, intact := withPreciousKey(t, 5)
	damage := []struct {
		file   string
		change func([]byte) []byte
	}{
		{"keys/r1/secret", func(text []byte) []byte { text[bytes.IndexAny(text, "0123456789")] ^= 1; return text }},
		{"keys/r2/peer.key", flipAfter("KEY-----\nMIG")},
		{"r3.toml", flipAfter(`data_dir = "r`)}, // now r2's directory
		{"r4.toml", func([]byte) []byte { return nil }},
		{"r5.toml", flipAfter("name = \"r5\"\nclient = \"127.0.0.")}, // now 127.0.0.0
	}
	var undos []func()
	for _, d := range damage {
		undos = append(undos, g.rewrite(d.file, d.change))
	}
	for _, restart := range []bool{false, true} {
		if restart {
			g.killAll()()
			intact()
		}
		for seat, d := range damage {
			g.awaitDamagedFiles(seat, filepath.Base(d.file))
		}
	}
	for _, undo := range undos {
		undo()
	}
	for seat := range damage {
		g.awaitDamagedFiles(seat)
	}
}

func TestRotThenPowerCutNeedsNobody(t *testing.T) {
	g, intact := withPreciousKey(t, 3)
	restart := g.killAll()
	g.rewrite("keys/r1/secret", func(text []byte) []byte { text[bytes.IndexAny(text, "0123456789")] ^= 1; return text })
	g.rewrite("r2.toml", func([]byte) []byte { return nil })
	os.Remove(config.Path(g.Dir(), 2))
	os.RemoveAll(filepath.Join(g.Dir(), "keys", "r3"))
	restart()
	intact()
}

// The letters r and s are one bit apart.
func TestDataMovedToASimilarPathIsKept(t *testing.T) {
	g, intact := withPreciousKey(t, 3)
	restart := g.killAll()
	for seat := range 3 {
		name := cluster.Name(seat)
		g.rewrite(name+".toml", flipAfter(`data_dir = "`))
		if err := os.Rename(filepath.Join(g.Dir(), name), filepath.Join(g.Dir(), "s"+name[1:])); err != nil {
			t.Fatal(err)
		}
	}
	restart()
	intact()
}

// The replica's own configuration is gone, so the foreign disk's spare copies are a temptation.
func TestForeignDiskIsHealedAndLendsNoIdentity(t *testing.T) {
	g, intact := withPreciousKey(t, 3)
	strangers := startGroup(t, 3, false)
	strangers.killAll()
	os.Remove(config.Path(g.Dir(), 0))
	for _, donor := range []struct {
		*group
		seat int
	}{{g, 1}, {strangers, 0}} {
		own, foreign := g.Replica(0), donor.Replica(donor.seat)
		restart, restartDonor := g.Kill(0), donor.Kill(donor.seat)
		err := errors.Join(os.RemoveAll(own.DataDir), os.CopyFS(own.DataDir, os.DirFS(foreign.DataDir)))
		for _, path := range must(filepath.Glob(foreign.Mark + "*")) {
			err = errors.Join(err, os.WriteFile(own.Mark+strings.TrimPrefix(path, foreign.Mark), must(os.ReadFile(path)), 0o600))
		}
		if err != nil {
			t.Fatal(err)
		}
		restartDonor()
		restart()
		intact()
		g.awaitDamagedFiles(0, "r1.toml")
	}
}

// Nothing at the former paths can show that the data has moved on. So a replica must not
// run while files remain there, or a lost configuration would lead it back to an old state.
func TestLostConfigurationCannotRollBackMovedData(t *testing.T) {
	g, intact := withPreciousKey(t, 3)
	restart := g.killAll()
	for seat := range 3 {
		r := g.Replica(seat)
		moved := filepath.Join(g.Dir(), "moved", r.Name)
		if err := errors.Join(os.CopyFS(moved, os.DirFS(r.DataDir)), os.WriteFile(moved+".mark", must(os.ReadFile(r.Mark)), 0o600)); err != nil {
			t.Fatal(err)
		}
		g.rewrite(r.Name+".toml", func(text []byte) []byte {
			return []byte(strings.NewReplacer(`data_dir = "`, `data_dir = "moved/`, `mark = "`, `mark = "moved/`).Replace(string(text)))
		})
		for _, leftover := range []string{r.DataDir, r.Mark, r.Mark + ".spare"} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			output, err := exec.CommandContext(ctx, *binary, "serve", "--config", r.ConfigPath()).CombinedOutput()
			cancel()
			if err == nil || !strings.Contains(string(output), "files remain at the former paths: "+leftover) {
				t.Fatalf("with %s left behind: %v\n%s", leftover, err, output)
			}
			if err := os.Rename(leftover, leftover+".old"); err != nil {
				t.Fatal(err)
			}
		}
	}
	restart()
	intact()

	restart = g.killAll()
	for seat := range 3 {
		g.rewrite(cluster.Name(seat)+".toml", func([]byte) []byte { return nil })
		os.Remove(server.RunFile(g.Replica(seat).Config))
	}
	restart()
	g.awaitServing()
	for seat := range 3 {
		g.awaitDamagedFiles(seat, cluster.Name(seat)+".toml")
	}
	c := must(client.New(client.Config{Endpoints: g.Endpoints(), Timeout: patience}))
	defer c.Close()
	if got := must(c.Get(t.Context(), "precious")); string(got.Value()) != "1" {
		t.Errorf("the group serves without its data, in epoch %d", got.Stamp.Epoch)
	}
}

func TestAnotherGroupsDataIsSetAside(t *testing.T) {
	old, _ := withPreciousKey(t, 3)
	g := startGroup(t, 3, false)
	restartOld, restart := old.killAll(), g.killAll()
	move := func(from, to string) {
		if err := errors.Join(os.RemoveAll(to), os.Rename(from, to)); err != nil {
			t.Fatal(err)
		}
	}
	for seat := range 3 {
		from, to := old.Replica(seat), g.Replica(seat)
		move(from.DataDir, to.DataDir)
		move(from.Mark, to.Mark)
		move(from.Mark+".spare", to.Mark+".spare")
	}
	restart()
	g.awaitServing()
	g.killAll()
	for seat := range 3 {
		aside := must(filepath.Glob(filepath.Join(g.Replica(seat).DataDir, "foreign-*")))
		if len(aside) != 1 || !bytes.Contains(must(os.ReadFile(filepath.Join(g.logs, cluster.Name(seat)+".log"))), []byte(aside[0])) {
			t.Fatalf("%s set aside %v, or does not log where", cluster.Name(seat), aside)
		}
		move(aside[0], old.Replica(seat).DataDir)
		os.Remove(server.RunFile(old.Replica(seat).Config))
	}
	// The marks are gone, so the old group has its data back in a new epoch.
	restartOld()
	old.awaitServing()
	c := must(client.New(client.Config{Endpoints: old.Endpoints(), Timeout: patience}))
	defer c.Close()
	if got := must(c.Get(t.Context(), "precious")); string(got.Value()) != "1" {
		t.Fatalf("the key is %q", got.Value())
	}
}
