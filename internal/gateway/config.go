package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config"
)

// Config is a gateway's command line. [Config.Complete] must come before [Run].
type Config struct {
	// Listen is the address for clients, and HTTP that for /readyz, /metrics and /status.
	Listen, HTTP string
	// Endpoints are some replicas' client addresses.
	Endpoints []string
	// Keys is the directory of its credentials, or empty for plain text.
	Keys string
	// Advertise has the addresses that clients are told when they ask for the members. Complete puts this gateway's first.
	Advertise []string
	// InsecureClients is as for a replica: see [config.Config].
	InsecureClients bool
	// ConnectionMemory bounds what open connections and calls may hold. Zero is a replica's default.
	ConnectionMemory int64

	// Damage is nil, or why these come from a spare copy.
	Damage error

	// Reread is nil, or returns the settings as their file has them now.
	Reread func() (*Config, error)

	keys *keyring
}

// Complete checks the settings, reads the keys, and fills in the defaults.
func (c *Config) Complete() (err error) {
	host, port, err := split(c.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if c.Keys != "" {
		if c.keys, err = openKeyring(c.Keys); err != nil {
			return err
		}
	} else if !config.IsLoopback(c.Listen) && !c.InsecureClients {
		return fmt.Errorf("%s is not on loopback, so the gateway needs --keys; or --insecure-clients, which gives all rights to whoever reaches it", c.Listen)
	}
	c.HTTP = cmp.Or(c.HTTP, net.JoinHostPort(host, strconv.Itoa(port+2)))
	if _, _, err := split(c.HTTP); err != nil {
		return fmt.Errorf("--http: %w", err)
	}
	if c.Endpoints, err = addresses(c.Endpoints); err != nil || len(c.Endpoints) == 0 {
		return fmt.Errorf("--endpoints: %w", cmp.Or(err, errors.New("give some replicas' client addresses")))
	}
	own := net.JoinHostPort(c.ownHost(host), strconv.Itoa(port))
	if len(c.Advertise) == 0 {
		c.Advertise = []string{own}
	}
	if c.Advertise, err = addresses(c.Advertise); err != nil || len(c.Advertise) > maxAdvertised {
		return fmt.Errorf("--advertise: %w", cmp.Or(err, fmt.Errorf("give at most %d", maxAdvertised)))
	}
	c.putItselfFirst(own)
	scheme := "http://"
	if c.keys != nil {
		scheme = "https://"
	}
	for i := range c.Advertise {
		c.Advertise[i] = scheme + c.Advertise[i]
	}
	return nil
}

// maxAdvertised is within what etcd's member IDs tell apart.
const maxAdvertised = 100

// putItselfFirst lets all gateways be given one list. One that took itself for another would be its own witness of a blackout.
// If no address is known as its own, the first may be that of a forwarded port, unless the certificate rules that out.
func (c *Config) putItselfFirst(own string) {
	_, ownPort, _ := split(own)
	first, best := 0, 0
	for i, address := range c.Advertise {
		host, port, _ := split(address)
		likeness := 0
		if c.hasHost(host) {
			if likeness = 1; port == ownPort {
				likeness = 2
			}
		}
		if likeness > best {
			first, best = i, likeness
		}
	}
	if best == 0 && c.keys != nil {
		c.Advertise = slices.Insert(c.Advertise, 0, own)
	} else {
		c.Advertise = slices.Concat(c.Advertise[first:], c.Advertise[:first])
	}
}

// hasHost reports whether clients can reach this gateway by a name or address.
func (c *Config) hasHost(host string) bool {
	if c.keys != nil {
		return c.keys.first.Certificate.Leaf.VerifyHostname(host) == nil
	}
	listened, _, _ := split(c.Listen)
	if listened != "" && !net.ParseIP(listened).IsUnspecified() {
		return strings.EqualFold(host, listened)
	}
	interfaces, _ := net.InterfaceAddrs() // without them only its name is known
	return strings.EqualFold(host, c.ownHost(listened)) || slices.ContainsFunc(interfaces, func(a net.Addr) bool {
		network, is := a.(*net.IPNet)
		return is && network.IP.Equal(net.ParseIP(host))
	})
}

func (c *Config) ownHost(listened string) string {
	if c.keys != nil {
		if leaf := c.keys.first.Certificate.Leaf; leaf.VerifyHostname(listened) != nil {
			return config.HostsOf(leaf)[0]
		}
	} else if listened == "" || net.ParseIP(listened).IsUnspecified() {
		name, _ := os.Hostname() // without one, --advertise must say
		return name
	}
	return listened
}

// addresses takes URLs too, as clients do.
func addresses(given []string) (all []string, _ error) {
	for _, text := range given {
		address := strings.TrimPrefix(strings.TrimPrefix(strings.Trim(text, " /"), "https://"), "http://")
		if host, _, err := split(address); err != nil || host == "" {
			return nil, cmp.Or(err, fmt.Errorf("%q has no host", text))
		}
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all, nil
}

func split(address string) (host string, port int, _ error) {
	host, text, err := net.SplitHostPort(address)
	if port, _ = strconv.Atoi(text); err != nil || port < 1 || port > 65535 {
		return "", 0, fmt.Errorf("%q is not HOST:PORT", address)
	}
	return host, port, nil
}
