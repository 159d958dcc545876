// Package config makes a group's configurations and credentials ([Init]), and loads those of one
// replica ([Load]).
//
// These files lie on the same unreliable disks as the data, and a replica may not write them. So a
// replica keeps spare copies, and compares the files with a copy at each start and while it runs
// ([Config.Review]). A file that differs was either changed by an operator or damaged. An
// operator's change takes effect, or is refused if it disagrees with what the authority signed. For
// a damaged file the copy is used. In the credentials, signatures tell the two cases apart; in the
// configuration, the shape of the change does.
//
// Who is in the group is a signed manifest's to say: see members.go, keeper.go and seats.go.
package config

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// Config is all that one replica is told. Its paths are absolute.
type Config struct {
	Name   string
	Seat   int // from 0
	Tenure manifest.Tenure
	Group  [16]byte
	// Succession is 0, or for a reserve more than that of the group which it succeeds.
	Succession uint8
	// Region is the name that people know the group by. It is only shown, and may be empty.
	Region string
	// Replicas are the addresses in the configuration. [Config.Members] says who is in the group.
	Replicas []Replica

	DataDir string
	Mark    string
	RunDir  string // empty: the default
	Listen  Addresses

	// InsecureClients lets clients use plain text on any address. They then need no certificates, and
	// connect more cheaply: in a wave of connections the worst second's p99 was 126 ms, against 2.4 s
	// with TLS. It is off because whoever reaches the port has all rights. Turn it on only for tests, or
	// on a network that only trusted clients reach. See journal/clients/refuse-early-and-limit-retries.md.
	InsecureClients bool
	// SecureClients demands TLS on loopback too, which keeps the machine's other users out. There is no
	// figure for that gain. It is off so that stock clients work at once after "keelhaul up". Turn it on
	// if others can log in there, or to try rights. See journal/security/rights-live-in-the-certificate.md.
	SecureClients bool

	// GiveUpAfter is zero by default, and OldDisks the largest minority. Package protocol's Config and
	// DefaultOldDisks say what other values gain and risk.
	GiveUpAfter time.Duration
	OldDisks    int
	// ShortRevisions says that the group has never had revisions of 16 digits. "keelhaul init" sets it.
	ShortRevisions bool

	Quota, History, ConnectionMemory int64 // bytes

	Credentials

	// Damage lists the files that a spare copy stood in for at loading.
	Damage []Damage

	source source
	loaded []Replica               // Replicas as the file had them
	latest *atomic.Pointer[Config] // the result of the last Review that succeeded
	keeper *keeper
	// oldDisksSet is clear if OldDisks is the default, which follows the size of the group.
	oldDisksSet bool
}

// Addresses are a replica's three ports, each as host:port.
type Addresses = manifest.Addresses

// Replica is where this replica, and clients, find a member of the group.
type Replica struct {
	Name string `toml:"name"`
	Addresses
	Tenure manifest.Tenure `toml:"tenure"`
}

// Binding names the group and the seat, for the files that belong to them.
func (c *Config) Binding() [16]byte { return checksum.Of(append(c.Group[:], byte(c.Seat))) }

// MostOldDisks is OldDisks for the largest group. The protocol takes no more than the largest minority.
func (c *Config) MostOldDisks() int {
	if c.oldDisksSet {
		return c.OldDisks
	}
	return protocol.DefaultOldDisks(protocol.MaxSeats)
}

// ClientsNeedTLS reports whether the client port refuses plain text.
func (c *Config) ClientsNeedTLS() bool {
	return c.SecureClients || !c.InsecureClients && !IsLoopback(c.Listen.Client)
}

// ClientURL is what a seat advertises to clients.
func (c *Config) ClientURL(seat int) string { return c.URL(c.Current(seat).Client) }

// URL adds the scheme to the address of a client port.
func (c *Config) URL(address string) string {
	if c.InsecureClients || IsLoopback(address) && !c.ClientsNeedTLS() {
		return "http://" + address
	}
	return "https://" + address
}

// SetPaths moves the data directory and the mark; an empty path stays as it is.
func (c *Config) SetPaths(dataDir, mark string) (err error) {
	if c.DataDir, err = filepath.Abs(cmp.Or(dataDir, c.DataDir)); err != nil {
		return err
	}
	if c.Mark, err = filepath.Abs(cmp.Or(mark, c.Mark)); err != nil {
		return err
	}
	within := func(inner, outer string) bool {
		relative, err := filepath.Rel(outer, inner)
		return err == nil && filepath.IsLocal(relative)
	}
	if within(c.Mark, c.DataDir) || within(c.DataDir, c.Mark) {
		return fmt.Errorf("the mark %s must be a file outside the data directory %s, so that it outlives it", c.Mark, c.DataDir)
	}
	return nil
}

// SetGiveUpAfter takes a duration, or "never".
func (c *Config) SetGiveUpAfter(text string) (err error) {
	if c.GiveUpAfter = 0; text == "never" {
		return nil
	}
	if c.GiveUpAfter, err = time.ParseDuration(text); err != nil || c.GiveUpAfter < 0 {
		return fmt.Errorf(`give_up_after is %q, but must be a duration such as "15s", or "never"`, text)
	}
	return nil
}

func checkSize(replicas int) error {
	if replicas < 1 || replicas > protocol.MaxSeats {
		return fmt.Errorf("a group has from 1 to %d replicas, not %d", protocol.MaxSeats, replicas)
	}
	return nil
}

func nameOf(seat int) string { return "r" + strconv.Itoa(seat+1) }

func hostOf(address string) (string, bool) {
	host, port, splitErr := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	return host, splitErr == nil && err == nil && number > 0
}

// IsLoopback reports whether only this machine can reach an address.
func IsLoopback(address string) bool {
	host, _ := hostOf(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
