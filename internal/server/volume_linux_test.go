package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/base/slow"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/server/goon"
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
	m.advises("mount the volume that was at ")
}

// goesOnWithout starts a replica on its bare mount point, as an operator who takes the volume for dead would.
func (m *member) goesOnWithout(v volume) {
	powerOff(m)
	v.unmount()
	must(m.t, os.Remove(m.VolumesRecord()))
	start(m)
}

// moves waits until each replica has taken the volume that was mounted over its files.
func moves(t *testing.T, members ...*member) {
	for _, m := range members {
		eventually(t, func(context.Context) error { return watchVolumes(m.Config).Check() })
	}
}

func (m *member) advises(advice string) {
	m.t.Helper()
	eventually(m.t, func(context.Context) error {
		if _, text := m.page("/readyz"); !strings.Contains(text, advice+filepath.Dir(m.DataDir)) {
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
	group[2].has("k", "v")
}

func (m *member) has(key, value string) {
	m.t.Helper()
	got, err := m.native().Get(m.t.Context(), key)
	if must(m.t, err); string(got.Value()) != value {
		m.t.Errorf("the write is lost at %v", got.Stamp)
	}
}

func powerOff(members ...*member) {
	stop(members...)
	for _, m := range members {
		m.RunDir = m.t.TempDir()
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
	group[0].put("k", "v")
	agree(t, group...)
	stop(group...)
	for _, v := range volumes[:2] {
		v.unmount()
		must(t, syscall.Mount("none", v.point, "tmpfs", 0, ""))
	}
	start(group...)
	defer stop(group...)
	agree(t, group...)
	group[0].has("k", "v")

	stop(group...)
	for _, v := range volumes[1:] {
		for _, name := range []string{"data", "mark", "mark.volumes", "mark.spare"} {
			must(t, os.RemoveAll(filepath.Join(v.point, name)))
		}
	}
	start(group...)
	agree(t, group...)
	group[1].has("k", "v")
}

// A container is given the same if its host's volume is late.
func TestKnownBugAMajorityOnOtherEmptyDirectoriesWaitsForAnOperator(t *testing.T) {
	if !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	group[0].put("k", "v")
	agree(t, group...)
	stop(group...)
	for _, v := range volumes[:2] {
		v.unmount()
		volume{t, t.TempDir(), v.point}.mount()
	}
	start(group...)
	defer stop(group...)
	waits := watchVolumes(group[0].Config).Check()
	for _, m := range group[:2] {
		m.waitsForItsVolume()
		must(t, os.Remove(m.VolumesRecord()))
	}
	agree(t, group...)
	group[0].has("k", "v")
	knownbug.Shows(t, knownbug.Only(t, waits, "its files are elsewhere"))
}

func TestAReplicaThatIsNeededGoesOnWithTheFilesThatItsVolumeHides(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	group[0].goesOnWithout(volumes[0])
	agree(t, group...)
	powerOff(group[1])
	volumes[1].unmount()
	start(group[1])
	group[1].waitsForItsVolume()
	before := group[2].put("k", "v")

	volumes[0].mount()
	time.Sleep(3 * reviewInterval)
	group[2].put("hidden", "v")
	volumes[1].mount()
	moves(t, group[0])
	agree(t, group...)
	group[0].has("hidden", "v")
	if after := group[0].put("later", "v"); after.Epoch != before.Epoch {
		t.Errorf("the stamps went from %v to %v", before, after)
	}
}

func TestAReplicaWaitsForItsVolumeThoughAMajorityServes(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	m := group[2]
	stop(m)
	volumes[2].unmount()
	start(m)
	time.Sleep(replica.LinkPatience + 4*time.Second)
	m.waitsForItsVolume()
	if stored, _ := os.ReadDir(volumes[2].point); len(stored) > 0 {
		t.Errorf("the bare mount point has %v", stored)
	}
	written := group[0].put("k", "v")
	volumes[2].mount()
	agree(t, group...)
	m.reads("k", "v", written)
}

func TestTwoMissingVolumesOpenNoEpochInEitherOrder(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	written := group[2].put("k", "v")
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		powerOff(group[0])
		stop(group[1])
		for i, m := range group[:2] {
			volumes[i].unmount()
			start(m)
			m.waitsForItsVolume()
		}
		for _, i := range order {
			volumes[i].mount()
			time.Sleep(3 * reviewInterval)
		}
		agree(t, group...)
		group[0].reads("k", "v", written)
	}
}

// hideLastCopy leaves a group powered off. Of the two holders of a write, r1 has an old disk, and r2's volume is not mounted.
func hideLastCopy(t *testing.T) ([]*member, volume) {
	group, volumes := startOnVolumes(t)
	image := t.TempDir() + "/image"
	stop(group[0])
	must(t, os.CopyFS(image, os.DirFS(volumes[0].disk)))
	start(group[0])
	agree(t, group...)
	powerOff(group[2])
	group[0].put("k", "v")
	powerOff(group...)
	volumes[0].unmount()
	must(t, errors.Join(os.RemoveAll(volumes[0].disk), os.Rename(image, volumes[0].disk)))
	volumes[0].mount()
	volumes[1].unmount()
	return group, volumes[1]
}

func TestARollCallWaitsForALateVolumeThatHasTheLastCopy(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, late := hideLastCopy(t)
	start(group...)
	defer stop(group...)
	time.Sleep(replica.LinkPatience + 6*time.Second)
	late.mount()
	agree(t, group...)
	group[2].has("k", "v")
}

func TestAVolumeThatWasDeclaredDeadHasItsWritesSetAsideWhenItComes(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, late := hideLastCopy(t)
	start(group...)
	defer stop(group...)
	eventually(t, func(ctx context.Context) error { return goOn(ctx, group, 0b010) })
	agree(t, group[0], group[2])
	late.mount()
	group[1].setsAside("k")
	agree(t, group...)
}

func (m *member) setsAside(key string) {
	t, files := m.t, ReplicaConfig(m.Config)
	eventually(t, func(context.Context) error {
		histories, err := replica.Histories(files.Superseded)
		if len(histories) == 0 {
			return errors.Join(errors.New("nothing is set aside"), err)
		}
		state, err := histories[0].Replay(files)
		must(t, err)
		defer state.Close()
		got, err := state.Ask(&pb.Request{Op: &pb.Request_Range{Range: &pb.RangeRequest{Key: []byte(key)}}})
		if must(t, err); got.GetRange().GetCount() != 1 {
			t.Errorf("the history has %v", got)
		}
		return nil
	})
}

func goOn(ctx context.Context, group []*member, dead protocol.Seats) error {
	authority, err := config.OpenAuthority(filepath.Join(group[0].VolumesRecord(), "../../.."))
	if err != nil {
		return err
	}
	order := goon.Command{Authority: authority.Signer(), Group: authority.Group.GroupName(), Dead: dead, Out: io.Discard}
	for _, m := range group {
		order.Replicas = append(order.Replicas, goon.Replica{URL: "http://" + m.Listen.Client, Client: web})
	}
	return order.Run(ctx)
}

func TestAVolumeThatComesBackAtABlackoutDoesNotSpeakForTheFilesThatItHides(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	group[0].goesOnWithout(volumes[0])
	agree(t, group...)
	powerOff(group[2])
	group[0].put("k", "v")
	powerOff(group...)
	volumes[0].mount()
	must(t, errors.Join(os.RemoveAll(group[1].DataDir), os.Remove(group[1].Mark)))
	start(group...)
	defer stop(group...)
	group[0].advises("unmount the volume at ")
	volumes[0].unmount()
	agree(t, group...)
	group[2].has("k", "v")
}

func TestAVolumeIsTakenBackThoughTheRecordsFileSystemIsFull(t *testing.T) {
	if !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	m := group[2]
	stop(m)
	kept := filepath.Dir(m.VolumesRecord())
	must(t, syscall.Mount("none", kept, "tmpfs", 0, "size=256k"))
	defer volume{t, "", kept}.unmount()
	volumes[2].unmount()
	start(m)
	agree(t, group...)
	stop(m)
	if err := os.WriteFile(kept+"/refill", make([]byte, 1<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatal("it is not full:", err)
	}
	volumes[2].mount()
	start(m)
	agree(t, group...)
}

// runOnOldFiles leaves a group serving from old files below its mount points. Only the volumes have "k", and only those files "meanwhile".
func runOnOldFiles(t *testing.T) ([]*member, []volume) {
	group, volumes := startOnVolumes(t)
	stop(group...)
	for _, v := range volumes {
		v.unmount()
		must(t, exec.Command("cp", "-a", v.disk+"/.", v.point).Run())
		v.mount()
	}
	start(group...)
	group[0].put("k", "v")
	agree(t, group...)
	powerOff(group...)
	for i, m := range group {
		m.goesOnWithout(volumes[i])
	}
	group[0].put("meanwhile", "v")
	agree(t, group...)
	return group, volumes
}

func TestLateVolumesAreSetAsideAndHideNoWrite(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	for name, mount := range map[string]func([]*member, []volume){
		"in turn": func(group []*member, volumes []volume) {
			for i, m := range group {
				volumes[i].mount()
				m.setsAside("k")
				agree(m.t, group...)
			}
		},
		"at once": func(_ []*member, volumes []volume) {
			for _, v := range volumes {
				v.mount()
			}
		},
		"between two processes": func(group []*member, volumes []volume) {
			for i, m := range group {
				stop(m)
				volumes[i].mount()
				start(m)
				agree(m.t, group...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			group, volumes := runOnOldFiles(t)
			defer stop(group...)
			before := agree(t, group...)[0].Epoch
			mount(group, volumes)
			for _, m := range group {
				m.setsAside("k")
			}
			if after := agree(t, group...)[0].Epoch; after != before {
				t.Errorf("the epoch went from %d to %d", before, after)
			}
			group[0].has("meanwhile", "v")
		})
	}
}

func TestAMajorityThatBootsWithItsFilesHiddenWaits(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := runOnOldFiles(t)
	defer stop(group...)
	powerOff(group...)
	for _, v := range volumes {
		v.mount()
	}
	start(group...)
	for i, m := range group {
		m.advises("unmount the volume at ")
		volumes[i].unmount()
	}
	agree(t, group...)
	group[0].has("meanwhile", "v")
}

func TestVolumesThatComeAfterAResetHaveTheirHistoriesSetAside(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	group[0].put("k", "v")
	agree(t, group...)
	powerOff(group...)
	for i, m := range group {
		m.goesOnWithout(volumes[i])
	}
	group[0].put("meanwhile", "v")
	agree(t, group...)
	for _, v := range volumes {
		v.mount()
	}
	for _, m := range group {
		m.setsAside("k")
	}
	agree(t, group...)
	group[0].has("meanwhile", "v")
}

func TestAVolumeIsKnownAmongThousandsOfMounts(t *testing.T) {
	if slow.Test(t); !mayMount(t) {
		return
	}
	many := t.TempDir()
	must(t, syscall.Mount("none", many, "tmpfs", 0, ""))
	defer volume{t, "", many}.unmount()
	for table := []byte(nil); len(table) <= 1<<20; table, _ = os.ReadFile("/proc/self/mountinfo") {
		point, err := os.MkdirTemp(many, strings.Repeat("x", 200))
		must(t, errors.Join(err, syscall.Mount(many, point, "", syscall.MS_BIND|syscall.MS_REC, "")))
	}
	m, point := newGroup(t, 1)[0], t.TempDir()
	c, err := config.LoadAt(config.Path(filepath.Dir(m.DataDir), m.Seat), point+"/data", point+"/mark")
	must(t, errors.Join(err, syscall.Mount("none", point, "tmpfs", 0, "")))
	watch := watchVolumes(c)
	defer watch.Close()
	must(t, watch.Renew())
	volume{t, "", point}.unmount()
	if watchVolumes(c).Check() == nil {
		t.Error("it would start on the bare mount point")
	}
}

func TestOlderCopiesThatAreMountedUnderRunningReplicasCostNoWrite(t *testing.T) {
	if slow.Test(t); mayMount(t) {
		must(t, mountOlderCopies(t, func([]*member) {}))
	}
}

func TestOlderCopiesFromBeforeABlackoutCostNoWriteEither(t *testing.T) {
	if slow.Test(t); mayMount(t) {
		must(t, mountOlderCopies(t, func(group []*member) { powerOff(group...); start(group...); agree(t, group...) }))
	}
}

// mountOlderCopies fails if that costs a write that was made after they were.
func mountOlderCopies(t *testing.T, meanwhile func([]*member)) error {
	group, volumes := startOnVolumes(t)
	defer stop(group...)
	group[0].put("k", "old")
	agree(t, group...)
	var copies []volume
	for _, v := range volumes {
		fresh := t.TempDir()
		must(t, syscall.Mount("none", fresh, "tmpfs", 0, ""))
		defer volume{t, "", fresh}.unmount()
		eventually(t, func(context.Context) error { return exec.Command("cp", "-a", v.disk+"/.", fresh).Run() })
		copies = append(copies, volume{t, fresh, v.point})
	}
	meanwhile(group)
	group[0].put("k", "new")
	agree(t, group...)
	for _, v := range copies {
		v.mount()
		defer v.unmount()
	}
	time.Sleep(3 * reviewInterval)
	moves(t, group...)
	agree(t, group...)
	got, err := group[0].native().Get(t.Context(), "k")
	if err == nil && string(got.Value()) != "new" {
		err = fmt.Errorf("the key holds %q", got.Value())
	}
	return err
}
