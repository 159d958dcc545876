package volumes

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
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
	home, disk string
	mounts     map[string]string // the directory that each shows of its file system
	fileSystem int32
	tableError error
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
	defer w.Close()
	if err := w.Renew(); err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(m.DataDir+"/log", 0o700), os.WriteFile(m.DataDir+"/log/1", nil, 0o600), os.WriteFile(m.Mark, nil, 0o600))
}

func (m *machine) watch() *Watch {
	m.Config = must(config.Load(config.Path(m.home, 0)))
	w := New(m.Config, m.home+"/run", "log")
	w.fstab = m.home + "/fstab"
	w.locate = func(paths []string) (mounts []mount, err error) {
		for _, path := range paths {
			mounts = append(mounts, m.locate(path))
		}
		return mounts, m.tableError
	}
	return w
}

func (m *machine) locate(path string) mount {
	for point := path; point != "/"; point = filepath.Dir(point) {
		if root, ok := m.mounts[point]; ok {
			return mount{Point: point, Depth: depth(root) + depth(path) - depth(point), Root: root, FileSystem: [2]int32{m.fileSystem}}
		}
	}
	return mount{Point: "/", Depth: depth(path), Root: "/"}
}

// boots reports whether a start, which must succeed, counts as a boot.
func (m *machine) boots() bool {
	must(0, errors.Join(os.WriteFile(m.home+"/run", nil, 0o600), m.start()))
	return os.Remove(m.home+"/run") != nil
}

func (m *machine) wipe()    { must(0, os.RemoveAll(m.disk)) }
func (m *machine) unmount() { m.wipe(); clear(m.mounts) }

// goOnWithoutVolume leaves files below the mount point, which the record names.
func (m *machine) goOnWithoutVolume() {
	clear(m.mounts)
	must(0, errors.Join(os.Rename(m.disk, m.home+"/volume"), os.Remove(m.VolumesRecord()), m.start()))
}

// giveUpAsFormat6 does the same, and leaves the record and the copies that format 6 wrote.
func (m *machine) giveUpAsFormat6() {
	m.goOnWithoutVolume()
	var old []any
	for i, path := range m.watch().paths {
		volume := map[string]any{"Point": m.disk, "Depth": 1, "Root": "/", "FileSystem": []int{0, 0}}
		if old = append(old, map[string]any{"Path": path, "Mount": volume, "GivenUp": true}); i > 1 {
			old[i] = map[string]any{"Path": "", "Mount": mount{}}
		}
	}
	for _, path := range []string{m.VolumesRecord(), m.Mark + ".volumes", m.DataDir + "/volumes"} {
		must(0, config.WriteRecord(path, old))
	}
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
		"the directory that it took in place of a volume": func(m *machine) {
			m.wipe()
			m.mounts[m.disk] = "/second"
			must(0, errors.Join(os.Remove(m.VolumesRecord()), m.start()))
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
			must(0, errors.Join(m.watch().Take(), m.start()))
			delete(m.mounts, m.DataDir+"/log")
		},
	} {
		m := newMachine(t)
		change(m)
		for range 2 {
			taken := m.watch().Take()
			if err := m.start(); !errors.Is(err, ErrMissing) || !errors.Is(taken, ErrMissing) {
				t.Errorf("%s: it starts with %v", name, err)
			}
		}
		if must(0, os.Remove(m.VolumesRecord())); m.start() != nil {
			t.Errorf("%s: it waits though its record is deleted", name)
		}
	}
}

func TestAVolumeThatHidesTheFilesIsTakenOnlyAsABoot(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a late volume":                  func(m *machine) { m.goOnWithoutVolume(); m.mountAgain() },
		"a volume that format 6 gave up": func(m *machine) { m.giveUpAsFormat6(); m.mountAgain() },
		"the same, after an upgrade":     func(m *machine) { m.giveUpAsFormat6(); must(0, m.start()); m.mountAgain() },
		"a further disk":                 func(m *machine) { m.wipe(); m.mounts[m.DataDir] = "/" },
		"a copy that came under a running replica": func(m *machine) {
			w := m.watch()
			defer w.Close()
			must(0, errors.Join(w.Renew(), os.Rename(m.disk, m.home+"/hidden"), os.CopyFS(m.disk, os.DirFS(m.home+"/hidden"))))
			m.mounts[m.disk] = "/copy"
			if err := w.Check(); !errors.Is(err, ErrHidden) {
				t.Errorf("the running replica's check gives %v", err)
			}
		},
	} {
		m := newMachine(t)
		if change(m); !errors.Is(m.start(), ErrHidden) {
			t.Errorf("%s: it starts with %v", name, m.start())
		}
		must(0, errors.Join(os.WriteFile(m.home+"/run", nil, 0o600), m.watch().Take(), m.start()))
		if os.Remove(m.home+"/run") == nil {
			t.Errorf("%s: it keeps its vote on other files", name)
		}
	}
}

func TestOnlyAStartOnOtherVolumesIsABoot(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*machine)
		boots  bool
	}{
		"a restart":                     {func(*machine) {}, false},
		"a wiped disk":                  {(*machine).wipe, false},
		"files that were moved":         {func(m *machine) { clear(m.mounts) }, true},
		"a lost record":                 {func(m *machine) { clear(m.mounts); must(0, os.Remove(m.VolumesRecord())) }, true},
		"a lost record of no volumes":   {func(m *machine) { m.goOnWithoutVolume(); must(0, os.Remove(m.VolumesRecord())) }, false},
		"files that format 6 had below": {(*machine).giveUpAsFormat6, false},
		"format 6 with no volumes":      {func(m *machine) { m.unmount(); must(0, os.Remove(m.VolumesRecord())) }, false},
	} {
		m := newMachine(t)
		if test.change(m); m.boots() != test.boots {
			t.Errorf("%s: want a boot: %t", name, test.boots)
		}
	}
}

func TestTheRunFileIsKeptForTheVolumesOnItsLabel(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*machine)
		boots  bool
	}{
		"another file system with files": {func(m *machine) { m.fileSystem++ }, true},
		"an empty file system":           {func(m *machine) { m.fileSystem++; m.wipe() }, false},
		"a damaged record":               {func(m *machine) { m.damageRecord(-1) }, false},
		"a damaged label":                {func(m *machine) { must(0, os.WriteFile(Label(m.home+"/run"), []byte("noise"), 0o600)) }, false},
	} {
		m := newMachine(t)
		w := m.watch()
		must(0, errors.Join(w.Renew(), os.WriteFile(m.home+"/run", nil, 0o600), w.Renew()))
		w.Close()
		if test.change(m); m.boots() != test.boots {
			t.Errorf("%s: want a boot: %t", name, test.boots)
		}
	}
}

func TestAWaitThatEndsWithItsRecordEndsInABoot(t *testing.T) {
	m := newMachine(t)
	m.unmount()
	w := m.watch()
	defer w.Close()
	if w.Check() == nil {
		t.Fatal("it does not wait")
	}
	must(0, errors.Join(os.WriteFile(m.home+"/run", nil, 0o600), os.Remove(m.VolumesRecord()), w.Renew()))
	if os.Remove(m.home+"/run") == nil {
		t.Error("it keeps its vote on other files")
	}
}

func TestAReplicaDoesNotBeginWithoutARecord(t *testing.T) {
	m := newMachine(t)
	kept := filepath.Dir(m.VolumesRecord())
	must(0, errors.Join(os.RemoveAll(kept), os.Symlink(kept+".nowhere/r1", kept))) // root cannot write there either
	if err := m.start(); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), "let it write in "+kept) {
		t.Errorf("it starts with %v", err)
	}
	must(0, errors.Join(os.Remove(kept), m.start()))
}

func TestATableOfMountsThatCannotBeReadIsNotTakenForNoVolumes(t *testing.T) {
	m := newMachine(t)
	running := m.watch()
	defer running.Close()
	must(0, running.Renew())
	before := must(os.ReadFile(m.VolumesRecord()))
	clear(m.mounts)
	m.tableError = syscall.EMFILE
	if err := m.start(); !errors.Is(err, ErrMissing) || running.Renew() == nil || !bytes.Equal(must(os.ReadFile(m.VolumesRecord())), before) {
		t.Errorf("it starts with %v, or has changed its record", err)
	}
	must(0, running.Check()) // its paths lead where they did

	m.tableError = nil
	must(0, errors.Join(os.Remove(m.VolumesRecord()), os.Mkdir(m.home+"/fstab", 0o700)))
	if err := m.start(); !errors.Is(err, ErrMissing) {
		t.Errorf("without a record or the system's list it starts with %v", err)
	}
}

func TestWhatAReplicaDoesNotWaitFor(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a wiped or replaced disk":                         (*machine).wipe,
		"files that were moved off it":                     func(m *machine) { clear(m.mounts) },
		"a damaged record":                                 func(m *machine) { m.wipe(); m.damageRecord(-1) },
		"a volume whose record is deleted":                 func(m *machine) { m.unmount(); must(0, os.Remove(m.VolumesRecord())) },
		"files that were moved from under it to a new one": func(m *machine) { m.goOnWithoutVolume(); m.mounts[m.disk] = "/" },
		"the volume of its log under another ID": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = "/log"
			must(0, errors.Join(m.watch().Take(), m.start()))
			m.fileSystem++
		},
		"volumes that format 4 recorded": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = "/log"
			must(0, errors.Join(m.watch().Take(), m.start()))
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
	must(0, errors.Join(m.start(), os.WriteFile(m.home+"/fstab", []byte("/dev/sdb "+m.disk+" ext4"), 0o600)))
	for _, record := range []string{"names no volume", "is lost"} {
		if err := m.start(); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), "a mount would hide them") {
			t.Errorf("with a record that %s it starts with %v", record, err)
		}
		must(0, os.RemoveAll(m.VolumesRecord()))
	}
}

func TestAVolumeThatIsMountedOverFilesWhichItLacksIsNoWipedDisk(t *testing.T) {
	for _, lost := range []bool{false, true} {
		m := newMachine(t)
		m.goOnWithoutVolume()
		must(0, os.WriteFile(m.home+"/fstab", []byte("/dev/sdb "+m.disk+" ext4"), 0o600))
		if lost {
			must(0, os.Remove(m.VolumesRecord()))
		}
		if err := m.start(); !errors.Is(err, ErrMissing) {
			t.Fatal(lost, err)
		}
		m.wipe()
		m.mounts[m.disk] = "/"
		if err := m.start(); !errors.Is(err, ErrHidden) {
			t.Errorf("record lost: %v: it starts with %v", lost, err)
		}
		if m.mountAgain(); lost { // nothing says that the files below are the later ones
			must(0, m.start())
		}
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

// A new start would cost the state in memory.
func TestARunningReplicaTakesAnEmptyFileSystemForAWipedDisk(t *testing.T) {
	m := newMachine(t)
	m.mounts[m.disk] = "/first"
	w := m.watch()
	defer w.Close()
	must(0, errors.Join(w.Renew(), os.Rename(m.disk, m.home+"/gone"), os.Mkdir(m.disk, 0o700)))
	m.mounts[m.disk] = "/"
	must(0, w.Check())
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

func TestACopyPassesForFilesThatWereMovedOnlyIfItWasMadeSinceTheLastStop(t *testing.T) {
	for name, c := range map[string]struct {
		plot func(m *machine, copyFiles func())
		want error
	}{
		"after the stop":  {func(_ *machine, copyFiles func()) { copyFiles() }, nil},
		"before the stop": {func(m *machine, copyFiles func()) { w := m.watch(); must(0, w.Renew()); copyFiles(); w.Close() }, ErrHidden},
		"before a start, and a kill": {func(m *machine, copyFiles func()) {
			copyFiles()
			w := m.watch()
			must(0, w.Renew())
			w.release()
		}, ErrHidden},
	} {
		m := newMachine(t)
		c.plot(m, func() { must(0, os.CopyFS(m.home+"/volume", os.DirFS(m.disk))) })
		m.mountAgain()
		m.mounts[m.disk] = "/copy"
		if err := m.start(); !errors.Is(err, c.want) {
			t.Error(name, err)
		} else if err != nil { // as when a majority serves without it
			must(0, m.watch().Take())
			must(0, m.start())
		}
	}
}

func TestAnOldDiskInItsOwnPlaceIsNoStaleCopy(t *testing.T) {
	m := newMachine(t)
	must(0, errors.Join(os.CopyFS(m.home+"/volume", os.DirFS(m.disk)), m.start()))
	m.mountAgain()
	must(0, m.start())
}

func TestAPipeInPlaceOfTheListOfVolumesIsNamed(t *testing.T) {
	m := newMachine(t)
	must(0, errors.Join(os.Remove(m.VolumesRecord()), syscall.Mkfifo(m.home+"/fstab", 0o600)))
	if err := m.start(); !errors.Is(err, ErrMissing) || !strings.Contains(err.Error(), "is a pipe") {
		t.Error(err)
	}
}

func TestAStaleCopyOnAFirstVolumeIsWaitedOnUntilTheReplicaIsStartedAnew(t *testing.T) {
	m := newMachine(t)
	m.unmount()
	must(0, errors.Join(os.Remove(m.VolumesRecord()), m.start()))
	running := m.watch()
	must(0, errors.Join(running.Renew(), os.CopyFS(m.home+"/volume", os.DirFS(m.disk))))
	running.Close()
	must(0, os.Rename(m.disk, m.home+"/below"))
	m.mountAgain()
	waiting := m.watch()
	if err := waiting.Renew(); !errors.Is(err, ErrHidden) {
		t.Fatal("it starts with", err)
	}
	for _, path := range []string{m.Mark + ".volumes", m.DataDir + "/volumes"} { // a second copy has only begun
		must(0, os.WriteFile(path, must(os.ReadFile(m.home+"/below"+strings.TrimPrefix(path, m.disk))), 0o600))
	}
	if err := waiting.Renew(); !errors.Is(err, ErrHidden) {
		t.Error("it goes on with", err)
	}
	waiting.Close()
	must(0, m.start())
}

func TestFilesOnOneVolumeDoNotEndTheWaitForAnother(t *testing.T) {
	m := newMachine(t)
	must(0, errors.Join(os.Remove(m.VolumesRecord()), os.WriteFile(m.home+"/fstab", []byte("/dev/sdc "+m.DataDir+"/log ext4"), 0o600)))
	for try := range 3 {
		if err := m.start(); !errors.Is(err, ErrMissing) {
			t.Fatalf("try %d starts with %v", try, err)
		}
	}
	m.mounts[m.DataDir+"/log"] = "/"
	must(0, m.start())
}
