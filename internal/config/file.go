package config

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"text/template"

	"github.com/pelletier/go-toml/v2"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// file is a configuration as it is written.
type file struct {
	Name             string    `toml:"name"`
	Group            string    `toml:"group"`
	Succession       uint8     `toml:"succession"`
	Region           string    `toml:"region"`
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
	defaultConnectionMemory = "2GiB"
)

func resolve(base, path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(base, path)
}

func decodeFile(content []byte) (f file, err error) {
	text := userfile.Text(content)
	if !isText(text) {
		return f, errors.New("it is not text in UTF-8, or in UTF-16 with a byte order mark; if you changed it, save it as UTF-8")
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&f); err != nil {
		return f, explain(err, text)
	}
	return f, nil
}

//go:embed replica.toml.tmpl
var replicaTemplate string

// encode writes the settings with their comments, and with the usual paths.
func (f file) encode() ([]byte, error) {
	var text bytes.Buffer
	err := template.Must(template.New("").Parse(replicaTemplate)).Execute(&text, f.orDefaults())
	return text.Bytes(), err
}

func (f file) orDefaults() file {
	f.GiveUpAfter, f.Quota, f.History = cmp.Or(f.GiveUpAfter, "never"), cmp.Or(f.Quota, defaultQuota), cmp.Or(f.History, defaultHistory)
	f.ConnectionMemory = cmp.Or(f.ConnectionMemory, defaultConnectionMemory)
	return f
}

func parse(content []byte, base string) (*Config, error) {
	f, err := decodeFile(content)
	if err != nil {
		return nil, err
	}
	f = f.orDefaults()
	if f.DataDir == "" || f.Mark == "" || f.Keys == "" {
		return nil, errors.New("data_dir, mark and keys must all be set")
	}
	c := &Config{Name: f.Name, Succession: f.Succession, Region: f.Region, Replicas: f.Replicas, InsecureClients: f.InsecureClients, SecureClients: f.SecureClients, ShortRevisions: f.ShortRevisions}
	if c.InsecureClients && c.SecureClients {
		return nil, errors.New("insecure_clients and secure_clients cannot both be true")
	}
	group, err := hex.DecodeString(f.Group)
	if err != nil || len(group) != len(c.Group) {
		return nil, errors.New("group must be the 32 hexadecimal digits that `keelhaul init` wrote")
	}
	c.Group = [16]byte(group)
	own := slices.IndexFunc(f.Replicas, func(r Replica) bool { return r.Name == f.Name })
	if err := checkReplicas(f.Replicas, own < 0 || f.Replicas[own].Tenure == ""); err != nil {
		return nil, err
	}
	if own < 0 {
		return nil, fmt.Errorf("name is %q, but must be one of %s to %s", f.Name, f.Replicas[0].Name, f.Replicas[len(f.Replicas)-1].Name)
	}
	c.Seat, c.Tenure = SeatNamed(f.Name), f.Replicas[own].Tenure
	c.Dir = resolve(base, f.Keys)
	return c, errors.Join(
		checkRegion(f.Region),
		c.setListen(f.Listen),
		c.SetPaths(resolve(base, f.DataDir), resolve(base, f.Mark)),
		c.SetGiveUpAfter(f.GiveUpAfter),
		c.setOldDisks(f.OldDisks),
		parseSize(&c.Quota, "quota", f.Quota),
		parseSize(&c.History, "history", f.History),
		parseSize(&c.ConnectionMemory, "connection_memory", f.ConnectionMemory),
	)
}

var regionName = regexp.MustCompile(`^[\pL\pM\pN ._-]{0,64}$`)

func checkRegion(name string) error {
	if !regionName.MatchString(name) {
		return fmt.Errorf("the region is named %q, but may have only 64 letters, digits, spaces, dots, hyphens and underscores", name)
	}
	return nil
}

func (c *Config) setOldDisks(given *int) error {
	c.OldDisks, c.oldDisksSet = *cmp.Or(given, new(protocol.DefaultOldDisks(len(c.Replicas)))), given != nil
	if c.checkOldDisks(protocol.MaxSeats) == nil {
		return nil // for now, since the group may have grown
	}
	return c.checkOldDisks(len(c.Replicas))
}

func (c *Config) checkOldDisks(seats int) error {
	if minority := protocol.DefaultOldDisks(seats); c.OldDisks < 0 || c.OldDisks > minority {
		return fmt.Errorf("old_disks is %d, but must be from 0 to %d", c.OldDisks, minority)
	}
	return nil
}

func explain(err error, text []byte) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok && len(unknown.Errors) > 0 {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: there is no setting %q; check its spelling and its section", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if malformed, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := malformed.Position()
		// The library names only the first byte of a character such as a no-break space, which looks like another.
		for i, written := range bytes.Split(text, []byte("\n")) {
			if i+1 == line {
				err = fmt.Errorf("%w, in %+.80q", err, bytes.TrimSpace(written))
			}
		}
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

// formatSize writes what parseSize has read.
func formatSize(size int64) string {
	unit, larger := "KiB", []string{"MiB", "GiB"}
	for size >>= 10; len(larger) > 0 && size%1024 == 0; size >>= 10 {
		unit, larger = larger[0], larger[1:]
	}
	return fmt.Sprint(size, unit)
}

// checkReplicas checks the list of addresses. A founder's begins with all the founders.
func checkReplicas(replicas []Replica, ofFounder bool) error {
	if err := checkSize(len(replicas)); err != nil {
		return err
	}
	seen := map[string]Replica{}
	for seat, r := range replicas {
		if SeatNamed(r.Name) < 0 || ofFounder && r.Tenure == "" && r.Name != nameOf(seat) {
			return fmt.Errorf("replica %d is named %q, but must be %s: keep [[replicas]] in order", seat+1, r.Name, nameOf(seat))
		}
		for _, address := range r.All() {
			if host, ok := hostOf(address); !ok || !isHost(host) {
				return fmt.Errorf("%s has the address %q; its client, peer and http must each be host:port", r.Name, address)
			}
			if other, taken := seen[address]; taken && (other.Name != r.Name || other.Tenure == r.Tenure) {
				return fmt.Errorf("%s has the address %s, which is already taken", r.Name, address)
			}
			seen[address] = r
		}
	}
	return nil
}

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostName.MatchString(strings.TrimSuffix(host, "."))
}

func (c *Config) setListen(override Addresses) error {
	own := c.own()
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
	if host, port, _ := net.SplitHostPort(address); net.ParseIP(host) == nil && !IsLoopback(address) {
		return ":" + port
	}
	return address
}
