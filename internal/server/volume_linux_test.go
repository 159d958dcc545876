package server

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/replica"
)

// mayMount reports whether a test has mounts of its own. If not, it runs the test again in a process that has.
func mayMount(t *testing.T) bool {
	const variable = "KEELHAUL_TEST_MOUNTS"
	if os.Getenv(variable) != "" {
		return true
	}
	if exec.Command("unshare", "--map-root-user", "--mount", "mount", "-t", "tmpfs", "none", t.TempDir()).Run() != nil {
		t.Skip("mounting takes user namespaces")
	}
	again := exec.Command("unshare", "--map-root-user", "--mount", os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), variable+"=1")
	if output, err := again.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return false
}

// volume is a directory that stands for a disk.
type volume struct {
	t           *testing.T
	disk, point string
}

func (v volume) mount()   { must(v.t, syscall.Mount(v.disk, v.point, "", syscall.MS_BIND, "")) }
func (v volume) unmount() { must(v.t, syscall.Unmount(v.point, syscall.MNT_DETACH)) }

// startOnVolumes starts a group of three, each with its data and its mark on a volume.
func startOnVolumes(t *testing.T) (group []*member, volumes []volume) {
	group = newGroup(t, 3)
	for _, m := range group {
		v := volume{t, t.TempDir(), t.TempDir()}
		must(t, errors.Join(os.Rename(m.DataDir, v.disk+"/data"), os.Rename(m.Mark, v.disk+"/mark")))
		c, err := config.LoadAt(config.Path(filepath.Dir(m.DataDir), m.Seat), v.point+"/data", v.point+"/mark")
		must(t, err)
		c.RunDir, c.Listen, c.Replicas = m.RunDir, m.Listen, m.Replicas
		m.Config, volumes = c, append(volumes, v)
		v.mount()
		t.Cleanup(func() { m.stop(); _ = syscall.Unmount(v.point, syscall.MNT_DETACH) })
	}
	start(group...)
	agree(t, group...)
	return group, volumes
}

func (m *member) waitsForItsVolume() {
	m.t.Helper()
	eventually(m.t, func(context.Context) error {
		if _, text := m.page("/readyz"); !strings.Contains(text, "mount the volume that was at "+filepath.Dir(m.DataDir)) {
			return errors.New(text)
		}
		return nil
	})
}

func TestAMajorityThatBootsBeforeItsVolumesAreMountedWaitsForThem(t *testing.T) {
	if !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	stop(group[2])
	group[0].put("k", "v")
	stop(group...)
	for i, m := range group {
		if m.RunDir = t.TempDir(); i < 2 {
			volumes[i].unmount()
		}
	}
	start(group...)
	defer stop(group...)
	for i, m := range group[:2] {
		m.waitsForItsVolume()
		volumes[i].mount()
	}
	agree(t, group...)
	got, err := group[2].native().Get(t.Context(), "k")
	if must(t, err); string(got.Value()) != "v" {
		t.Errorf("the write is lost at %v", got.Stamp)
	}
}

func TestNothingIsStoredUnderVolumesThatGoAwayWhileTheGroupServes(t *testing.T) {
	if !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	written := group[0].put("k", "v")
	for _, v := range volumes {
		v.unmount()
	}
	for i, m := range group {
		m.waitsForItsVolume()
		for _, path := range []string{m.Mark, filepath.Join(m.DataDir, LogDirectory)} {
			if _, err := os.Stat(path); err == nil {
				t.Errorf("%s was made on the bare mount point", path)
			}
		}
		volumes[i].mount()
	}
	group[1].put("later", "v")
	agree(t, group...)
	group[2].reads("k", "v", written)
}

func TestAMajorityOfReplacedVolumesHeals(t *testing.T) {
	if !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	stop(group...)
	volumes[0].unmount()
	volumes[1].unmount()
	volume{t, t.TempDir(), volumes[0].point}.mount()
	must(t, syscall.Mount("none", volumes[1].point, "tmpfs", 0, ""))
	start(group...)
	defer stop(group...)
	agree(t, group...)
}

func TestAVolumeThatNeverComesIsGivenUpWhileAMajorityServes(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	written, m := group[0].put("k", "v"), group[2]
	stop(m)
	volumes[2].unmount()
	start(m)
	m.waitsForItsVolume()
	agree(t, group...)
	m.reads("k", "v", written)
}

func TestOneVolumeIsGivenUpAfterABlackoutButNotAMajorityInTurn(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	stop(group...)
	for _, m := range group {
		m.RunDir = t.TempDir()
	}
	volumes[2].unmount()
	start(group...)
	defer stop(group...)
	agree(t, group...)

	stop(group[1])
	volumes[1].unmount()
	start(group[1])
	time.Sleep(replica.LinkPatience + 4*time.Second)
	group[1].waitsForItsVolume()
	volumes[1].mount()
	agree(t, group...)
}
