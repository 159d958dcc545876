package config

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Plan describes a group to be made.
type Plan struct {
	Dir      string
	Replicas int
	Hosts    []string // one for each replica, or one for all; none means loopback
	BasePort int
	// Port, if set, is every seat's client port, in place of those that follow from BasePort.
	Port                           int
	InsecureClients, SecureClients bool
	// Authority is the directory of a group whose authority this one keeps, and so its clients' certificates. Empty means a new one.
	Authority string
	// Reserve makes it the successor of the group in Authority: see docs/RECOVERY.md.
	Reserve bool
	// Region names the group. Empty means the name of Dir, if that is a valid one.
	Region string
}

// ErrExists refuses to make a group where there is one, or part of one.
var ErrExists = errors.New("already holds a group")

// Path returns where Init puts a seat's configuration.
func Path(dir string, seat int) string { return filepath.Join(dir, nameOf(seat)+".toml") }

// ClientKeys returns where Init puts ca.crt, client.crt and client.key, if
// clients need them.
func ClientKeys(dir string) string { return filepath.Join(dir, "keys", "client") }

// Init makes a group, and returns each replica's configuration. It calls format
// to fill each data directory and mark. If it fails it removes what it made.
func Init(plan Plan, format func(*Config) error) (configs []*Config, err error) {
	if named := filepath.Base(plan.Dir); plan.Region == "" && checkRegion(named) == nil && named[0] != '.' {
		plan.Region = named
	}
	replicas, err := plan.layOut()
	if err := errors.Join(err, checkRegion(plan.Region)); err != nil {
		return nil, err
	}
	if parts := groupParts(plan.Dir); len(parts) > 0 {
		return nil, fmt.Errorf("%s %w (it has %s); choose another directory", plan.Dir, ErrExists, parts[0])
	}
	if err := os.MkdirAll(plan.Dir, 0o755); err != nil {
		return nil, err
	}
	// Of two that race, only the one that makes this may go on, or clean up.
	if err := os.Mkdir(filepath.Join(plan.Dir, "authority"), 0o700); err != nil {
		return nil, err
	}
	if configs, err = plan.build(replicas, format); err != nil {
		for _, part := range groupParts(plan.Dir) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(plan.Dir, part)))
		}
		return nil, err
	}
	return configs, nil
}

var (
	groupPart = regexp.MustCompile(`^(authority|keys|r([1-9]|1[0-2])(\.toml|\.mark|\.mark\.spare)?)$`)
	hostName  = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9_.-]*[A-Za-z0-9_])?$`)
)

func groupParts(dir string) (parts []string) {
	entries, _ := os.ReadDir(dir) // what cannot be read cannot be written either
	for _, entry := range entries {
		if groupPart.MatchString(entry.Name()) {
			parts = append(parts, entry.Name())
		}
	}
	return parts
}

func (p Plan) layOut() (replicas []Replica, err error) {
	if err := checkSize(p.Replicas); err != nil {
		return nil, err
	}
	hosts := p.Hosts
	if len(hosts) == 0 {
		hosts = []string{"127.0.0.1"}
	}
	if len(hosts) != 1 && len(hosts) != p.Replicas {
		return nil, fmt.Errorf("%d hosts for %d replicas: give one for each, or one for all", len(hosts), p.Replicas)
	}
	if p.Port != 0 && len(slices.Compact(slices.Sorted(slices.Values(hosts)))) < p.Replicas {
		return nil, errors.New("replicas with the same ports need a host each")
	}
	replicas = make([]Replica, p.Replicas)
	for seat := p.Replicas - 1; seat >= 0 && err == nil; seat-- { // the last has the highest ports
		base := p.BasePort
		if p.Port != 0 {
			base = p.Port - 10*seat
		}
		replicas[seat], err = place(seat, hosts[seat%len(hosts)], base)
	}
	return replicas, err
}

// place returns a seat's addresses on a host.
func place(seat int, host string, basePort int) (Replica, error) {
	if highest := 65535 - 10*seat - 2; basePort+10*seat < 1 || basePort > highest {
		return Replica{}, fmt.Errorf("the base port must be from 1 to %d", highest)
	}
	if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(host) {
		return Replica{}, fmt.Errorf("the host %q must be a name or IP address that the others can dial, with no port", host)
	}
	address := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(basePort+10*seat+offset)) }
	return Replica{Name: nameOf(seat), Addresses: Addresses{Client: address(0), Peer: address(1), HTTP: address(2)}}, nil
}

func (p Plan) build(replicas []Replica, format func(*Config) error) (configs []*Config, err error) {
	var secret, hashKey [32]byte
	rand.Read(secret[:])
	rand.Read(hashKey[:])
	group := groupOf(hashKey[:])
	shared := keyFiles{"secret": fmt.Appendf(nil, "%x\n", secret), hashKeyFile: fmt.Appendf(nil, "%x\n", hashKey)}
	settings := file{Region: p.Region, InsecureClients: p.InsecureClients, SecureClients: p.SecureClients, ShortRevisions: true, Replicas: replicas}

	var w writer
	authority := &Authority{dir: p.Dir}
	if p.Authority == "" {
		authority.self = w.issue(filepath.Join(p.Dir, "authority", "ca"), issued{}, authorityTemplate(group))
	} else if old := w.copyAuthority(p.Authority, p.Dir); old != nil {
		// Its backup is likely to be restored here.
		authority.self, settings.ShortRevisions = old.self, old.Group.ShortRevisions
		if p.Reserve {
			settings.Succession, err = old.numberReserve(replicas[0].Client)
			group = reserveID(old.Group.Group, settings.Succession, group)
			w.keepError(err)
			w.keepError(authority.learnReserves(old))
			p.inherit(&settings, old.Group)
		}
	}
	if w.err != nil {
		return nil, w.err
	}
	settings.Group = hex.EncodeToString(group[:])
	for seat, r := range replicas {
		authority.writeSeat(&w, identity{group: group, seat: seat, founders: len(replicas), secret: fingerprint(secret)}, r, settings, shared)
		w.keepError(os.Mkdir(filepath.Join(p.Dir, r.Name), 0o700))
		if w.err != nil {
			return nil, w.err
		}
		c, err := Load(Path(p.Dir, seat))
		if err == nil {
			err = errors.Join(format(c), c.SaveSpares())
		}
		if err != nil {
			return nil, err
		}
		configs = append(configs, c)
	}
	if slices.ContainsFunc(configs, (*Config).ClientsNeedTLS) {
		authority.Group = configs[0]
		_, err := authority.Issue(rights.Identity{Name: "client", All: true})
		w.keepError(err)
	}
	w.paths = append(w.paths, p.Dir, filepath.Join(p.Dir, ".."))
	return configs, w.sync()
}

// inherit gives a reserve the room that the old group has, and lets in the same clients unless the plan says otherwise.
func (p Plan) inherit(settings *file, old *Config) {
	settings.Quota, settings.History, settings.ConnectionMemory = formatSize(old.Quota), formatSize(old.History), formatSize(old.ConnectionMemory)
	if !p.InsecureClients && !p.SecureClients {
		settings.InsecureClients, settings.SecureClients = old.InsecureClients, old.SecureClients
	}
}

// copyAuthority copies another group's key, its record of clients and its revocations. It returns nil if it cannot open them.
func (w *writer) copyAuthority(from, to string) *Authority {
	old, err := OpenAuthority(from)
	if w.keepError(err); err != nil {
		return nil
	}
	files := os.DirFS(filepath.Join(from, "authority"))
	w.keepError(fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || name == ManifestFile || name == reservesFile || name == stolenFile {
			return err
		}
		content, err := fs.ReadFile(files, name)
		w.write(filepath.Join(to, "authority", name), content, 0o600)
		return err
	}))
	return old
}
