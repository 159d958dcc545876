package volumes

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/knownbug"
	"github.com/keelhaul/keelhaul/internal/config"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// machine has a replica whose configuration puts its files in the directory "disk", and pretends what is mounted.
type machine struct {
	*config.Config
	home, disk   string
	mounts       map[string]string // the directory that each shows of its file system
	fileSystem   int32
	fleetingRoot bool
}

func newMachine(t *testing.T) *machine {
	m := &machine{home: t.TempDir()}
	m.disk = filepath.Join(m.home, "disk")
	m.mounts = map[string]string{m.disk: "/"}
	first := must(config.Init(config.Plan{Dir: m.home, Replicas: 1, BasePort: 2379}, func(*config.Config) error { return nil }))[0]
	must(0, errors.Join(os.RemoveAll(first.DataDir), os.Remove(first.Mark+"."+config.SpareFile)))
	path := config.Path(m.home, 0)
	text := strings.NewReplacer(`data_dir = "`, `data_dir = "disk/`, `mark = "`, `mark = "disk/`).Replace(string(must(os.ReadFile(path))))
	must(0, os.WriteFile(path, []byte(text), 0o600))
	must(0, m.start())
	return m
}

// start returns the error of the check, and stores some files if there is none.
func (m *machine) start() error {
	w := m.watch()
	if err := w.Check(); err != nil {
		return err
	}
	_, err := w.Renew()
	return errors.Join(err, os.MkdirAll(m.DataDir+"/log", 0o700), os.WriteFile(m.DataDir+"/log/1", nil, 0o600), os.WriteFile(m.Mark, nil, 0o600))
}

func (m *machine) watch() *Watch {
	m.Config = must(config.Load(config.Path(m.home, 0)))
	w := New(m.Config, "log")
	w.fstab = m.home + "/fstab"
	w.locate = func(path string) mount {
		for point := path; point != "/"; point = filepath.Dir(point) {
			if root, ok := m.mounts[point]; ok {
				return mount{point, depth(root) + depth(path) - depth(point), root, [2]int32{m.fileSystem}, false}
			}
		}
		return mount{Point: "/", Depth: depth(path), Root: "/", Fleeting: m.fleetingRoot}
	}
	return w
}

func (m *machine) wipe()    { must(0, os.RemoveAll(m.disk)) }
func (m *machine) unmount() { m.wipe(); clear(m.mounts) }

func (m *machine) goOnWithoutVolume() {
	clear(m.mounts)
	must(0, errors.Join(os.Rename(m.disk, m.home+"/volume"), m.watch().GiveUp(), m.start()))
}

func (m *machine) mountAgain() {
	m.wipe()
	m.mounts[m.disk] = "/"
	must(0, os.Rename(m.home+"/volume", m.disk))
}

func (m *machine) damageRecord(times int) {
	text := must(os.ReadFile(m.VolumesRecord()))
	must(0, os.WriteFile(m.VolumesRecord(), bytes.Replace(text, []byte(`"Point":"`), []byte(`"Point":"/a`), times), 0o600))
}

func TestWhatAReplicaWaitsFor(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a bare mount point":                           (*machine).unmount,
		"a bare mount point of a container's host":     func(m *machine) { m.wipe(); m.mounts[m.disk] = "/mnt/data" },
		"a bare mount point, and a flip in the record": func(m *machine) { m.unmount(); m.damageRecord(1) },
		"a host's mount point that lies as deep as its volume": func(m *machine) {
			m.mounts[m.disk] = "/keelhaul"
			must(0, m.start())
			m.wipe()
			m.mounts[m.disk] = "/data"
		},
		"a host's mount point that has the name of its volume": func(m *machine) {
			m.mounts[m.disk] = "/data"
			must(0, m.start())
			m.wipe()
			m.fileSystem++
		},
		"the files under a volume that it had given up": func(m *machine) { m.goOnWithoutVolume(); m.mountAgain() },
		"the directory that it took in place of a volume": func(m *machine) {
			m.wipe()
			m.mounts[m.disk] = "/second"
			must(0, errors.Join(m.watch().GiveUp(), m.start()))
			m.unmount()
		},
		"the files that it had before they were copied to the volume": func(m *machine) {
			clear(m.mounts)
			must(0, errors.Join(m.start(), os.CopyFS(m.home+"/under", os.DirFS(m.disk))))
			m.mounts[m.disk] = "/"
			must(0, m.start())
			m.unmount()
			must(0, os.Rename(m.home+"/under", m.disk))
		},
		"the volume of its log, whatever lies under it": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = "/"
			must(0, m.start())
			delete(m.mounts, m.DataDir+"/log")
		},
	} {
		m := newMachine(t)
		change(m)
		for range 2 {
			_, renewal := m.watch().Renew()
			if err := m.start(); !errors.Is(err, ErrMissing) || !errors.Is(renewal, ErrMissing) {
				t.Errorf("%s: it starts with %v", name, err)
			}
		}
		if must(0, m.watch().GiveUp()); m.start() != nil {
			t.Errorf("%s: it waits for what it has given up", name)
		}
	}
}

func TestWhatAReplicaDoesNotWaitFor(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a wiped or replaced disk":                         (*machine).wipe,
		"files that were moved off it":                     func(m *machine) { clear(m.mounts) },
		"a further disk":                                   func(m *machine) { m.wipe(); m.mounts[m.DataDir] = "/" },
		"a damaged record":                                 func(m *machine) { m.wipe(); m.damageRecord(-1) },
		"a volume whose record is deleted":                 func(m *machine) { m.unmount(); must(0, os.Remove(m.VolumesRecord())) },
		"files that were moved from under it to a new one": func(m *machine) { m.goOnWithoutVolume(); m.mounts[m.disk] = "/" },
		"the volume of its log under another ID": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = "/log"
			must(0, m.start())
			m.fileSystem++
		},
		"volumes that format 4 recorded": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = "/log"
			must(0, m.start())
			old := read(m.VolumesRecord()).record
			for i := range old {
				old[i].Mount.Root = ""
			}
			m.wipe()
			must(0, config.WriteRecord(m.VolumesRecord(), old))
		},
		"paths that are configured no more": func(m *machine) {
			m.unmount()
			path := config.Path(m.home, 0)
			must(0, os.WriteFile(path, bytes.ReplaceAll(must(os.ReadFile(path)), []byte(`"disk/`), []byte(`"another/`)), 0o600))
		},
	} {
		m := newMachine(t)
		if change(m); m.start() != nil {
			t.Errorf("%s: %v", name, m.start())
		}
	}
}

func TestAVolumeThatWasGivenUpIsRememberedUntilItIsBackOrStruckOut(t *testing.T) {
	for name, end := range map[string]func(*machine){
		"it is mounted":         func(m *machine) { m.mountAgain(); must(0, m.watch().GiveUp()) },
		"the record is deleted": func(m *machine) { must(0, os.Remove(m.VolumesRecord())) },
	} {
		m := newMachine(t)
		m.goOnWithoutVolume()
		w := m.watch()
		if !must(w.Renew()) {
			t.Error("a restart has forgotten the volume")
		}
		end(m)
		if must(w.Renew()) {
			t.Errorf("%s, and the replica is still displaced", name)
		}
	}
}

func TestWithoutARecordAReplicaWaitsForWhatTheSystemIsToMount(t *testing.T) {
	for entry, waits := range map[string]bool{
		"/dev/sdb DISK ext4 nofail 0 2": true, "\tLABEL=a\tDISK/\r": true,
		"#/dev/sdb DISK ext4": false, "/dev/sdb DISK ext4 user,noauto": false, "/dev/sdb DISK2 ext4": false, "/dev/sdb none swap": false,
	} {
		m := newMachine(t)
		m.unmount()
		table := "/dev/sda / ext4\n\n" + strings.Replace(entry, "DISK", m.disk, 1) + "\n"
		must(0, errors.Join(os.Remove(m.VolumesRecord()), os.Mkdir(m.disk, 0o700), os.Mkdir(m.disk+"2", 0o700), os.WriteFile(m.home+"/fstab", []byte(table), 0o600)))
		if err := m.start(); errors.Is(err, ErrMissing) != waits {
			t.Errorf("with %q it starts with %v", entry, err)
		}
		m.mounts[m.disk] = "/"
		must(0, m.start())
	}
}

func TestFilesUnderAListedMountPointDoNotEndTheWait(t *testing.T) {
	m := newMachine(t)
	clear(m.mounts)
	must(0, errors.Join(os.Remove(m.VolumesRecord()), os.WriteFile(m.home+"/fstab", []byte("/dev/sdb "+m.disk+" ext4"), 0o600)))
	if err := m.start(); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), "a mount would hide them") {
		t.Errorf("it starts with %v", err)
	}
}

func TestARecordThatCannotBeReadIsNotTakenForNone(t *testing.T) {
	const unreadable = "/proc/self/mem" // for root too
	if _, err := os.Stat(unreadable); err != nil {
		t.Skip(err)
	}
	m := newMachine(t)
	must(0, errors.Join(os.Remove(m.VolumesRecord()), os.Symlink(unreadable, m.VolumesRecord())))
	must(0, m.watch().Check())
	m.unmount()
	if err := m.start(); !errors.Is(err, ErrMissing) {
		t.Errorf("it starts with %v", err)
	}
}

func TestNoVolumeIsGivenUpForAFileSystemThatEndsWithABoot(t *testing.T) {
	m := newMachine(t)
	m.unmount()
	for _, m.fleetingRoot = range []bool{false, true} {
		if err := m.watch().MayGiveUp(); (err != nil) != m.fleetingRoot {
			t.Errorf("fleeting: %t, and it says %v", m.fleetingRoot, err)
		}
	}
}

func TestOnlyAVolumeThatComesWithFilesTakesANewStart(t *testing.T) {
	for _, want := range []error{nil, ErrChanged} {
		m := newMachine(t)
		clear(m.mounts)
		must(0, os.Remove(m.VolumesRecord()))
		w := m.watch()
		must(0, errors.Join(w.Check(), os.Rename(m.disk, m.home+"/hidden")))
		if m.mounts[m.disk] = "/"; want != nil {
			must(0, os.CopyFS(m.disk, os.DirFS(m.home+"/hidden")))
		}
		if err := w.Check(); !errors.Is(err, want) {
			t.Errorf("the check gives %v, and not %v", err, want)
		}
	}
}

// The replica holds the same bytes as after a wipe, from which it must heal unaided.
func TestKnownBugAVolumeThatIsOnNoRecordPassesForWiped(t *testing.T) {
	m := newMachine(t)
	m.unmount()
	must(0, os.Remove(m.VolumesRecord()))
	var wrong error
	if knownbug.Only(t, m.start(), ErrMissing.Error()) == nil {
		wrong = errors.New("it starts on the bare mount point")
	}
	knownbug.Shows(t, wrong)
}
