package volumes

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
	mounts     map[string]int // the depth of each in its file system
}

func newMachine(t *testing.T) *machine {
	m := &machine{home: t.TempDir()}
	m.disk = filepath.Join(m.home, "disk")
	m.mounts = map[string]int{m.disk: 0}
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
	return errors.Join(w.Renew(), os.MkdirAll(m.DataDir+"/log", 0o700), os.WriteFile(m.DataDir+"/log/1", nil, 0o600), os.WriteFile(m.Mark, nil, 0o600))
}

func (m *machine) watch() *Watch {
	m.Config = must(config.Load(config.Path(m.home, 0)))
	w := New(m.Config, "log")
	w.locate = func(path string) mount {
		for point := path; point != "/"; point = filepath.Dir(point) {
			if root, ok := m.mounts[point]; ok {
				return mount{point, root + depth(path) - depth(point)}
			}
		}
		return mount{"/", depth(path)}
	}
	return w
}

func (m *machine) wipe()    { must(0, os.RemoveAll(m.disk)) }
func (m *machine) unmount() { m.wipe(); clear(m.mounts) }

func (m *machine) damageRecord(times int) {
	text := must(os.ReadFile(m.VolumesRecord()))
	must(0, os.WriteFile(m.VolumesRecord(), bytes.Replace(text, []byte(`"Point":"`), []byte(`"Point":"/a`), times), 0o600))
}

func TestWhatAReplicaWaitsFor(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a bare mount point":                           (*machine).unmount,
		"a bare mount point of a container's host":     func(m *machine) { m.wipe(); m.mounts[m.disk] = 2 },
		"a bare mount point, and a flip in the record": func(m *machine) { m.unmount(); m.damageRecord(1) },
		"the files that it had before they were copied to the volume": func(m *machine) {
			clear(m.mounts)
			must(0, errors.Join(m.start(), os.CopyFS(m.home+"/under", os.DirFS(m.disk))))
			m.mounts[m.disk] = 0
			must(0, m.start())
			m.unmount()
			must(0, os.Rename(m.home+"/under", m.disk))
		},
		"the volume of its log, whatever lies under it": func(m *machine) {
			m.mounts[m.DataDir+"/log"] = 0
			must(0, m.start())
			delete(m.mounts, m.DataDir+"/log")
		},
	} {
		m := newMachine(t)
		change(m)
		for range 2 {
			if err := m.start(); !errors.Is(err, ErrMissing) || !errors.Is(m.watch().Renew(), ErrMissing) {
				t.Errorf("%s: it starts with %v", name, err)
			}
		}
		if m.watch().GiveUp(); m.start() != nil {
			t.Errorf("%s: it waits for what it has given up", name)
		}
	}
}

func TestWhatAReplicaDoesNotWaitFor(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"a wiped or replaced disk":         (*machine).wipe,
		"files that were moved off it":     func(m *machine) { clear(m.mounts) },
		"a further disk":                   func(m *machine) { m.wipe(); m.mounts[m.DataDir] = 0 },
		"a damaged record":                 func(m *machine) { m.wipe(); m.damageRecord(-1) },
		"a volume whose record is deleted": func(m *machine) { m.unmount(); must(0, os.Remove(m.VolumesRecord())) },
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
		"it is mounted": func(m *machine) {
			m.mounts[m.disk] = 0
			must(0, m.start())
			w := m.watch()
			if must(0, w.Renew()); !w.Displaced() {
				t.Error("an old disk counts as sound")
			}
			w.CaughtUp()
		},
		"the record is deleted": func(m *machine) { must(0, os.Remove(m.VolumesRecord())) },
	} {
		m := newMachine(t)
		m.unmount()
		m.watch().GiveUp()
		w := m.watch()
		if must(0, w.Renew()); !w.Displaced() {
			t.Error("a restart has forgotten the volume")
		}
		end(m)
		if must(0, w.Renew()); w.Displaced() {
			t.Errorf("%s, and the replica is still displaced", name)
		}
	}
}
