package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/pflag"
)

// Caps make each replica's hardware slow. They are imposed from outside, so they work on any build
// of the server. Zero is no cap.
type Caps struct {
	// DiskMiB and DiskIOPS are per second, and apply to reads and to writes separately. They need root.
	DiskMiB, DiskIOPS int
	// LinkMbit and RoundTrip apply to the traffic between replicas, but not to that of clients.
	LinkMbit  int
	RoundTrip time.Duration
}

// AddFlags adds a flag for each cap.
func (c *Caps) AddFlags(flags *pflag.FlagSet) {
	flags.IntVar(&c.DiskMiB, "disk-mib", 0, "MiB that each replica may read, and write, in a second; needs root")
	flags.IntVar(&c.DiskIOPS, "disk-iops", 0, "reads, and writes, that each replica may make in a second; needs root")
	flags.IntVar(&c.LinkMbit, "link-mbit", 0, "Mbit that each replica may send to its peers, and receive from them, in a second")
	flags.DurationVar(&c.RoundTrip, "round-trip", 0, "time added to a round trip between replicas")
}

func (c Caps) onDisks() bool { return c.DiskMiB > 0 || c.DiskIOPS > 0 }
func (c Caps) onLinks() bool { return c.LinkMbit > 0 || c.RoundTrip > 0 }

// ImposeCaps puts Options.Caps into force. A group starts uncapped, so that its data loads quickly.
func (g *Group) ImposeCaps() (err error) {
	for _, s := range g.seats {
		if s.disk != nil {
			err = errors.Join(err, s.disk.throttle(g.options.Caps))
		}
		if s.link != nil {
			s.link.throttle(g.options.Caps)
		}
	}
	return err
}

// CapDisk gives one replica's disk other caps, until the next ImposeCaps.
func (g *Group) CapDisk(seat int, caps Caps) error {
	if g.seats[seat].disk == nil {
		return errors.New("the group's disks have no caps")
	}
	return g.seats[seat].disk.throttle(caps)
}

const defaultDiskGiB = 32

// moveToDisk gives a replica a disk of its own, and returns the new path of its configuration.
func (g *Group) moveToDisk(s *seat, name string) (path string, err error) {
	files, _ := filepath.Glob(filepath.Join(g.dir, name+".*"))
	if s.disk, err = newDisk(filepath.Join(g.dir, name+".disk"), cmp.Or(g.options.DiskGiB, defaultDiskGiB)); err != nil {
		return "", err
	}
	err = command("cp", append([]string{"-a", "-t", s.disk.dir, filepath.Join(g.dir, "keys"), filepath.Join(g.dir, name)}, files...)...)
	return filepath.Join(s.disk.dir, name+".toml"), err
}

func (g *Group) removeDisks() {
	for _, s := range g.seats {
		if s.disk == nil {
			continue
		}
		if err := s.disk.remove(); err != nil {
			fmt.Fprintln(os.Stderr, "lab: left a disk behind:", err)
		}
	}
}
