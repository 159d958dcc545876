package config

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// file is a configuration as it is written.
type file struct {
	Name             string    `toml:"name"`
	Group            string    `toml:"group"`
	DataDir          string    `toml:"data_dir"`
	Mark             string    `toml:"mark"`
	Keys             string    `toml:"keys"`
	InsecureClients  bool      `toml:"insecure_clients"`
	SecureClients    bool      `toml:"secure_clients"`
	ConnectionMemory string    `toml:"connection_memory"`
	GiveUpAfter      string    `toml:"give_up_after"`
	OldDisks         *int      `toml:"old_disks"`
	ShortRevisions   bool      `toml:"short_revisions"`
	Quota            string    `toml:"quota"`
	History          string    `toml:"history"`
	Listen           Addresses `toml:"listen"`
	Replicas         []Replica `toml:"replicas"`
}

const (
	defaultQuota            = "8GiB"
	defaultHistory          = "256MiB"
	defaultConnectionMemory = "1GiB"
)

func resolve(base, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(base, path)
}

func parse(content []byte, base string) (*Config, error) {
	text := userfile.Text(content)
	if !isText(text) {
		return nil, errors.New("it is not text in UTF-8, or in UTF-16 with a byte order mark; if you changed it, save it as UTF-8")
	}
	var f file
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f); err != nil {
		return nil, explain(err)
	}
	if f.DataDir == "" || f.Mark == "" || f.Keys == "" {
		return nil, errors.New("data_dir, mark and keys must all be set")
	}
	c := &Config{Name: f.Name, Replicas: f.Replicas, InsecureClients: f.InsecureClients, SecureClients: f.SecureClients, ShortRevisions: f.ShortRevisions}
	if c.InsecureClients && c.SecureClients {
		return nil, errors.New("insecure_clients and secure_clients cannot both be true")
	}
	group, err := hex.DecodeString(f.Group)
	if err != nil || len(group) != len(c.Group) {
		return nil, errors.New("group must be the 32 hexadecimal digits that `keelhaul init` wrote")
	}
	c.Group = [16]byte(group)
	if err := checkReplicas(f.Replicas); err != nil {
		return nil, err
	}
	if c.Seat = slices.IndexFunc(f.Replicas, func(r Replica) bool { return r.Name == f.Name }); c.Seat < 0 {
		return nil, fmt.Errorf("name is %q, but must be one of r1 to r%d", f.Name, len(f.Replicas))
	}
	c.Dir = resolve(base, f.Keys)
	return c, errors.Join(
		c.setListen(f.Listen),
		c.SetPaths(resolve(base, f.DataDir), resolve(base, f.Mark)),
		c.SetGiveUpAfter(cmp.Or(f.GiveUpAfter, "never")),
		c.setOldDisks(f.OldDisks),
		parseSize(&c.Quota, "quota", cmp.Or(f.Quota, defaultQuota)),
		parseSize(&c.History, "history", cmp.Or(f.History, defaultHistory)),
		parseSize(&c.ConnectionMemory, "connection_memory", cmp.Or(f.ConnectionMemory, defaultConnectionMemory)),
	)
}

func (c *Config) setOldDisks(given *int) error {
	c.OldDisks = *cmp.Or(given, new(protocol.DefaultOldDisks(len(c.Replicas))))
	if minority := c.Members().Minority(); c.OldDisks < 0 || c.OldDisks > minority {
		return fmt.Errorf("old_disks is %d, but must be from 0 to %d", c.OldDisks, minority)
	}
	return nil
}

func explain(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok && len(unknown.Errors) > 0 {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: there is no setting %q; check its spelling and its section", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

func parseSize(to *int64, setting, text string) error {
	for unit, shift := range map[string]int{"KiB": 10, "MiB": 20, "GiB": 30} {
		digits, found := strings.CutSuffix(text, unit)
		if count, err := strconv.ParseUint(strings.TrimSpace(digits), 10, 30); found && err == nil && count > 0 {
			*to = int64(count) << shift
			return nil
		}
	}
	return fmt.Errorf(`%s is %q, but must be a size such as "64KiB", "512MiB" or "8GiB"`, setting, text)
}

func checkReplicas(replicas []Replica) error {
	if err := checkSize(len(replicas)); err != nil {
		return err
	}
	seen := map[string]bool{}
	for seat, r := range replicas {
		if r.Name != nameOf(seat) {
			return fmt.Errorf("replica %d is named %q, but must be %s: keep [[replicas]] in order", seat+1, r.Name, nameOf(seat))
		}
		for _, address := range r.All() {
			if host, ok := hostOf(address); !ok || !isHost(host) {
				return fmt.Errorf("%s has the address %q; its client, peer and http must each be host:port", r.Name, address)
			}
			if seen[address] {
				return fmt.Errorf("%s has the address %s, which is already taken", r.Name, address)
			}
			seen[address] = true
		}
	}
	return nil
}

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(strings.TrimSuffix(host, "."))
}

func (c *Config) setListen(override Addresses) error {
	own := c.Replicas[c.Seat]
	c.Listen = Addresses{
		Client: cmp.Or(override.Client, listenFor(own.Client)),
		Peer:   cmp.Or(override.Peer, listenFor(own.Peer)),
		HTTP:   cmp.Or(override.HTTP, listenFor(own.HTTP)),
	}
	for _, address := range c.Listen.All() {
		if _, ok := hostOf(address); !ok {
			return fmt.Errorf("[listen] has the address %q, but it must be host:port or :port", address)
		}
	}
	return nil
}

// listenFor listens everywhere for a host that is given by name: on the machine
// itself that name often leads to loopback, where nobody else would find it.
func listenFor(address string) string {
	if host, port, _ := net.SplitHostPort(address); net.ParseIP(host) == nil && !isLoopback(address) {
		return ":" + port
	}
	return address
}
