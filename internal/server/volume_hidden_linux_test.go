package server

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/slow"
)

// Tests of volumes that a path and a record alone do not tell from a replica's own.

// fileSystem returns a whole file system for a mount point, with a copy of some directories.
func fileSystem(t *testing.T, point string, copies ...string) volume {
	disk := t.TempDir()
	must(t, syscall.Mount("none", disk, "tmpfs", 0, "mode=700"))
	t.Cleanup(func() { _, _ = syscall.Unmount(disk, syscall.MNT_DETACH), syscall.Unmount(point, syscall.MNT_DETACH) })
	for _, from := range copies {
		eventually(t, func(context.Context) error { return exec.Command("cp", "-a", from+"/.", disk).Run() })
	}
	return volume{t, disk, point}
}

// startOnFileSystems is startOnVolumes with whole file systems, which look alike in a record.
func startOnFileSystems(t *testing.T) ([]*member, []volume) {
	group, volumes := startOnVolumes(t)
	for i, m := range group {
		stop(m)
		volumes[i].unmount()
		volumes[i] = fileSystem(t, volumes[i].point, volumes[i].disk)
		volumes[i].mount()
		start(m)
		agree(t, group...)
	}
	return group, volumes
}

func TestACopyThatCoversTheRecordsTooCostsNoWrite(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group := newGroup(t, 3)
	start(group...)
	defer stop(group...)
	agree(t, group...)
	home := filepath.Dir(group[0].DataDir)
	older := fileSystem(t, home, home)
	written := group[0].put("k", "v")
	older.mount()
	time.Sleep(3 * reviewInterval)
	moves(t, group...)
	agree(t, group...)
	group[0].reads("k", "v", written)
}

func TestADamagedRecordGivesNoHiddenFilesUp(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	stop(group[2])
	older := []volume{fileSystem(t, volumes[0].point, volumes[0].disk), fileSystem(t, volumes[1].point, volumes[1].disk)}
	written := group[0].put("k", "v")
	for _, v := range older {
		v.mount()
	}
	time.Sleep(3 * reviewInterval)
	for _, m := range group[:2] {
		must(t, os.WriteFile(m.VolumesRecord(), []byte("noise"), 0o600))
	}
	time.Sleep(3 * reviewInterval)
	start(group[2])
	moves(t, group...)
	agree(t, group...)
	group[0].reads("k", "v", written)
}

func TestAFileSystemThatTakesAnothersPlaceBetweenTwoProcessesIsSetAside(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, older := startOnFileSystems(t)
	defer stop(group...)
	var newer []volume
	for i, m := range group {
		stop(m)
		newer = append(newer, fileSystem(t, older[i].point, older[i].disk))
		older[i].unmount()
		newer[i].mount()
		start(m)
		agree(t, group...)
	}
	group[0].put("k", "v")
	agree(t, group...)
	time.Sleep(reviewInterval) // for its seal to reach the marks
	powerOff(group...)
	for i := range group {
		newer[i].unmount()
		older[i].mount()
	}
	start(group...)
	group[0].put("meanwhile", "v")
	agree(t, group...)
	time.Sleep(2 * reviewInterval)
	stop(group[0])
	older[0].unmount()
	newer[0].mount()
	start(group[0])
	group[0].setsAside("k")
}

func TestEmptyFileSystemsOnTopOfTheVolumesAreNoWipedDisks(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnFileSystems(t)
	defer stop(group...)
	written := group[0].put("k", "v")
	stop(group...)
	for _, v := range volumes {
		fileSystem(t, v.point).mount()
	}
	start(group...)
	for i, m := range group {
		m.advises("unmount the volume at ")
		volumes[i].unmount()
	}
	agree(t, group...)
	group[0].reads("k", "v", written)

	// Running replicas move to them in turn, and then wait for them.
	for _, v := range volumes {
		fileSystem(t, v.point).mount()
	}
	time.Sleep(3 * reviewInterval)
	moves(t, group...)
	agree(t, group...)
	group[0].reads("k", "v", written)
	stop(group[0])
	volumes[0].unmount()
	if err := watchVolumes(group[0].Config).Check(); err == nil {
		t.Error("it would start on the volume that it has left")
	}
}

func TestRecordsThatAreDamagedBetweenTwoProcessesOpenNoEpoch(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, _ := startOnVolumes(t)
	defer stop(group...)
	written := group[0].put("k", "v")
	time.Sleep(2 * reviewInterval)
	stop(group...)
	for _, m := range group {
		must(t, os.WriteFile(m.VolumesRecord(), []byte("noise"), 0o600))
	}
	start(group...)
	agree(t, group...)
	group[0].reads("k", "v", written)
}
