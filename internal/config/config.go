// Package config makes a group's configurations and credentials, and loads one
// replica's.
package config

import (
	"cmp"
	"fmt"
	"net"
	"path/filepath"
	"strconv"
	"time"

	"github.com/keelhaul/keelhaul/internal/sum"
)

// Config is all that one replica is told. Its paths are absolute.
type Config struct {
	Name     string
	Seat     int // its place in Replicas, from 0
	Group    [16]byte
	Replicas []Replica

	DataDir string
	Mark    string
	Listen  Addresses

	InsecureClients, SecureClients   bool
	GiveUpAfter                      time.Duration // zero: wait out any doubt
	Quota, History, ConnectionMemory int64         // bytes

	Credentials

	moves *moves
}

// Addresses are a replica's three ports, each as host:port.
type Addresses struct {
	Client string `toml:"client"`
	Peer   string `toml:"peer"`
	HTTP   string `toml:"http"`
}

// All returns the addresses in the order of their ports.
func (a Addresses) All() []string { return []string{a.Client, a.Peer, a.HTTP} }

// Replica is where this replica, and clients, find a member of the group.
type Replica struct {
	Name string `toml:"name"`
	Addresses
}

// Binding names the group and the seat, for the files that belong to them.
func (c *Config) Binding() [16]byte { return sum.Of(append(c.Group[:], byte(c.Seat))) }

// ClientsNeedTLS reports whether the client port refuses plain text.
func (c *Config) ClientsNeedTLS() bool {
	return c.SecureClients || !c.InsecureClients && !isLoopback(c.Listen.Client)
}

// ClientURL is what a seat advertises to clients.
func (c *Config) ClientURL(seat int) string {
	address := c.Current(seat).Client
	if c.InsecureClients || isLoopback(address) && !c.ClientsNeedTLS() {
		return "http://" + address
	}
	return "https://" + address
}

// Load reads and checks a replica's configuration and credentials.
func Load(path string) (*Config, error) {
	c, keys, err := read(path)
	if err != nil {
		return nil, err
	}
	if c.Credentials, err = loadCredentials(keys, c); err != nil {
		return nil, fmt.Errorf("%s: keys: %w; copy keys/%s from where `keelhaul init` made this group", path, err, c.Name)
	}
	c.followMoves(path)
	return c, nil
}

// LoadPublic is Load without the credentials, for tools that only need addresses.
func LoadPublic(path string) (*Config, error) {
	c, _, err := read(path)
	return c, err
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
	if replicas < 1 || replicas > 9 || replicas%2 == 0 {
		return fmt.Errorf("a group has 1, 3, 5, 7 or 9 replicas, not %d", replicas)
	}
	return nil
}

func nameOf(seat int) string { return "r" + strconv.Itoa(seat+1) }

func hostOf(address string) (string, bool) {
	host, port, splitErr := net.SplitHostPort(address)
	number, err := strconv.ParseUint(port, 10, 16)
	return host, splitErr == nil && err == nil && number > 0
}

func isLoopback(address string) bool {
	host, _ := hostOf(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
