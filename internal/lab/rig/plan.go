package rig

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/keelhaul/keelhaul/internal/lab/cluster"
	"github.com/keelhaul/keelhaul/internal/lab/wire"
)

// plan is one run. The flags say what its fields mean.
type plan struct {
	window
	Then []window
	Side side

	API, Size                string
	Controllers, Connections int
	Plain, AllRights         bool

	Replicas, ReplicaCores, GroupCores int
	Gateways, GatewayCores             int
	Cores                              cores
	Caps                               cluster.Caps
	Settings                           []string
	Victims                            int
	SpareLeader                        bool

	Profile, Disks, Logs string
}

// validate leaves the load's own flags to the generator.
func (p plan) validate() error {
	_, err := humanize.ParseBytes(p.Size)
	switch {
	case err != nil:
		return fmt.Errorf("--size is like 2GB or 200MiB, not %q", p.Size)
	case !slices.Contains([]int{1, 3, 5, 7, 9}, p.Replicas):
		return errors.New("--replicas is 1, 3, 5, 7 or 9")
	case p.Gateways < 0 || p.Gateways > wire.MaxGateways:
		return fmt.Errorf("--gateways is from 0 to %d", wire.MaxGateways)
	case p.Victims < 0 || p.Victims > p.Replicas || p.SpareLeader && p.Victims == p.Replicas:
		return errors.New("--victims is more than there are replicas to hit")
	case min(p.Controllers, p.Connections) < 1 || p.Connections > p.Controllers:
		return errors.New("--connections is from 1 to --controllers")
	case min(p.Caps.LinkMbit, p.Caps.DiskMiB, p.Caps.DiskIOPS, p.ReplicaCores, p.GroupCores, p.GatewayCores) < 0 || p.Caps.RoundTrip < 0:
		return errors.New("caps and cores are not negative")
	case p.ReplicaCores > 0 && p.GroupCores > 0:
		return errors.New("give --replica-cores or --group-cores, not both")
	case p.fleet() && (p.Connections != p.Controllers || p.API != "etcd"):
		return errors.New("a fleet has a connection for each controller, and uses etcd's API")
	case p.Profile != "" && p.Profile != "leader" && p.Profile != "follower" && (p.Profile != "gateway" || p.Gateways == 0) && p.seatOf(p.Profile) < 0:
		return fmt.Errorf("--profile is leader, follower, a replica's name, or with --gateways gateway, not %q", p.Profile)
	}
	return p.window.validate()
}

// seatOf returns -1 if no replica has the name.
func (p plan) seatOf(name string) int {
	return slices.IndexFunc(p.seats(), func(seat int) bool { return cluster.Name(seat) == name })
}

func (p plan) seats() (all []int) {
	for seat := range p.Replicas {
		all = append(all, seat)
	}
	return all
}

// wired is false if links have no caps. The group is then on loopback, and its packets are not counted.
func (p plan) wired() bool { return p.Caps.LinkMbit > 0 || p.Caps.RoundTrip > 0 }
