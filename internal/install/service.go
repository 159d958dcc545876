package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/deploy"
)

const account = "keelhaul"

// ThisMachine returns the machine that the program runs on, and makes the replica's account if there is none.
func ThisMachine() (Machine, error) {
	found, err := user.Lookup(account)
	if _, unknown := errors.AsType[user.UnknownUserError](err); unknown {
		if err = run("useradd", "--system", "--user-group", "--home-dir", dataDir, "--shell", "/usr/sbin/nologin", account); err == nil {
			found, err = user.Lookup(account)
		}
	}
	if err != nil {
		return Machine{}, err
	}
	uid, uidErr := strconv.Atoi(found.Uid)
	gid, gidErr := strconv.Atoi(found.Gid)
	return Machine{Root: "/", User: uid, Group: gid}, errors.Join(uidErr, gidErr)
}

// HasSystemd reports whether systemd runs the machine.
func (m Machine) HasSystemd() bool { return !m.lacks("/run/systemd/system") }

// PlaceUnits installs each unit, unless a package or an operator has.
func (m Machine) PlaceUnits() error {
	units, err := fs.Glob(deploy.Units, "*")
	for _, unit := range units {
		if err := m.placeUnit(unit); err != nil {
			return err
		}
	}
	return err
}

func (m Machine) placeUnit(unitFile string) error {
	has := func(name string, dirs ...string) bool {
		return slices.ContainsFunc(dirs, func(dir string) bool { return !m.lacks(filepath.Join(dir, name)) })
	}
	if has(unitFile, "/etc/systemd/system", "/usr/lib/systemd/system", "/lib/systemd/system") {
		return nil
	}
	if !has("keelhaul", "/usr/local/bin", "/usr/bin") {
		return errors.New("systemd would not find this program: copy it to /usr/local/bin/keelhaul, and run this command again")
	}
	unit, err := deploy.Units.ReadFile(unitFile)
	if err != nil {
		return err
	}
	const unchanged = -1
	return Machine{Root: m.Root, Group: unchanged}.write(filepath.Join("/etc/systemd/system", unitFile), unit, 0o644, unchanged)
}

// Start has systemd start a unit, now and at every boot.
func Start(unit string) error {
	if err := run("systemctl", "daemon-reload"); err != nil {
		return err
	}
	return run("systemctl", "enable", "--now", unit)
}

// ServeCommand is what a service manager other than systemd must keep running.
func ServeCommand(name string) string {
	at := PlacesOf(name)
	return fmt.Sprintf("keelhaul serve --config %s --data-dir %s --mark %s", at.Config, at.DataDir, at.Mark)
}

// Places says where the units keep a seat's files.
type Places struct{ Config, DataDir, Mark, RunDir string }

// PlacesOf returns the places of the seat with a name.
func PlacesOf(name string) Places {
	return Places{configDir + "/" + name + ".toml", dataDir + "/" + name, markDir + "/" + name + ".mark", runDir + "/" + name}
}

func run(words ...string) error {
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(words, " "), err, bytes.TrimSpace(output))
	}
	return nil
}
