//go:build controllers

package controllers

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestAClientSavesThroughALinkAndReplacesNothingButAPlainFile(t *testing.T) {
	t.Parallel()
	g := startGroup(t, 1, true)
	gateways, err := g.StartGateways(2)
	check(t, err)
	g.put("k", "value")
	for _, language := range languages {
		dir := t.TempDir()
		at := func(name string) string { return filepath.Join(dir, name) }
		for _, name := range []string{"members", "followed"} {
			check(t, os.WriteFile(at(name), nil, 0o600))
			check(t, os.Symlink(name, at(name+"-link")))
		}
		check(t, os.Symlink("unmounted/members", at("dangling")))
		check(t, syscall.Mknod(at("socket"), syscall.S_IFSOCK|0o600, 0)) // It stands for a device, which takes root to make.
		for _, name := range []string{"socket", "dangling"} {
			g.boot(language, []string{gateways[0].Endpoint}, at(name)).want("get k", "value")
		}
		d := g.boot(language, []string{gateways[0].Endpoint}, at("members-link"))
		d.want("follow k "+at("followed-link"), "ok")
		booted{d.driver, at("members")}.awaitLearning(gateways[1].Endpoint)
		booted{d.driver, at("followed")}.awaitLearning("value")
		for name, want := range map[string]fs.FileMode{"members-link": fs.ModeSymlink, "followed-link": fs.ModeSymlink, "dangling": fs.ModeSymlink, "socket": fs.ModeSocket} {
			if info, err := os.Lstat(at(name)); err != nil || info.Mode().Type() != want {
				t.Errorf("%s has replaced %s: %v", language, name, err)
			}
		}
	}
}
