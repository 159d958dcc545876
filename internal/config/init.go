package config

import (
	"bytes"
	"crypto/rand"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"text/template"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Plan describes a group to be made.
type Plan struct {
	Dir                            string
	Replicas                       int
	Hosts                          []string // one for each replica, or one for all; none means loopback
	BasePort                       int
	InsecureClients, SecureClients bool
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
	replicas, err := plan.layOut()
	if err != nil {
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
	if highest := 65535 - 10*(p.Replicas-1) - 2; p.BasePort < 1 || p.BasePort > highest {
		return nil, fmt.Errorf("the base port must be from 1 to %d", highest)
	}
	for seat := range p.Replicas {
		host := hosts[seat%len(hosts)]
		if ip := net.ParseIP(host); ip.IsUnspecified() || ip == nil && !hostName.MatchString(host) {
			return nil, fmt.Errorf("the host %q must be a name or IP address that the others can dial, with no port", host)
		}
		address := func(offset int) string { return net.JoinHostPort(host, strconv.Itoa(p.BasePort+10*seat+offset)) }
		replicas = append(replicas, Replica{nameOf(seat), Addresses{address(0), address(1), address(2)}})
	}
	return replicas, nil
}

//go:embed replica.toml.tmpl
var replicaTemplate string

func (p Plan) build(replicas []Replica, format func(*Config) error) (configs []*Config, err error) {
	var secret, hashKey [32]byte
	rand.Read(secret[:])
	rand.Read(hashKey[:])
	group := groupOf(hashKey[:])
	layout := template.Must(template.New("").Parse(replicaTemplate))

	var w writer
	authority := w.issue(filepath.Join(p.Dir, "authority", "ca"), issued{}, authorityTemplate(group))
	if w.err != nil {
		return nil, w.err
	}
	for seat, r := range replicas {
		keys := filepath.Join(p.Dir, "keys", r.Name)
		host, _ := hostOf(r.Client)
		w.write(filepath.Join(keys, "ca.crt"), authority.certificatePEM(), 0o644)
		w.write(filepath.Join(keys, "secret"), fmt.Appendf(nil, "%x\n", secret), 0o600)
		w.write(filepath.Join(keys, hashKeyFile), fmt.Appendf(nil, "%x\n", hashKey), 0o600)
		w.issue(filepath.Join(keys, "peer"), authority, peerTemplate(identity{group, seat, len(replicas), fingerprint(secret)}, 0))
		w.issue(filepath.Join(keys, "server"), authority, serverTemplate(seat, 0, host))

		var text bytes.Buffer
		w.keepError(layout.Execute(&text, file{
			Name: r.Name, Group: hex.EncodeToString(group[:]), InsecureClients: p.InsecureClients, SecureClients: p.SecureClients, ConnectionMemory: defaultConnectionMemory,
			Quota: defaultQuota, History: defaultHistory, Listen: r.Addresses, Replicas: replicas,
		}))
		w.write(Path(p.Dir, seat), text.Bytes(), 0o644)
		w.saveSpare(keys, Path(p.Dir, seat), text.Bytes())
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
		_, err := (&Authority{Group: configs[0], dir: p.Dir, self: authority}).Issue(rights.Identity{Name: "client", All: true})
		w.keepError(err)
	}
	w.paths = append(w.paths, p.Dir, filepath.Join(p.Dir, ".."))
	return configs, w.sync()
}
