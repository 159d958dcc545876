package main

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
)

// groupView has the replicas of which a majority must serve.
type groupView struct {
	title string
	views []view
}

func titleOf(region, id string) string { return strings.TrimPrefix(region+", group "+id, ", ") }

// siteOf tells a reserve from the group whose id it has.
func siteOf(id string, succession uint8) string {
	if succession == 0 {
		return id
	}
	return fmt.Sprintf("%s (successor %d)", id, succession)
}

func (f *statusFlags) survey(command *cobra.Command) ([]groupView, error) {
	if len(f.addresses) > 0 {
		return surveyAddresses(command.Context(), f.addresses), nil
	}
	paths, load := f.configurations, config.LoadPublic
	if len(paths) == 0 {
		paths, load = f.dirs, config.LoadGroup
	}
	groups := make([]groupView, len(paths))
	var asking sync.WaitGroup
	defer asking.Wait()
	for i, path := range paths {
		c, err := load(path)
		if err != nil {
			return nil, fmt.Errorf("%w; name the group with --dir, --config or --http", err)
		}
		warnOfDamage(command, c)
		if c.Region != "" && c.Region != filepath.Base(path) {
			path = c.Region + " in " + path
		}
		asking.Go(func() {
			groups[i] = groupView{titleOf(path, siteOf(c.GroupName(), c.Succession)), surveyGroup(command.Context(), c)}
		})
	}
	return groups, nil
}

// warnOfDamage tells why a command does not follow the configuration that it was given.
func warnOfDamage(command *cobra.Command, c *config.Config) {
	for _, damage := range c.Damage {
		command.PrintErrf("%s: %s\n", damage.Path, damage.Reason)
	}
}

// surveyGroup does not let another group's replica answer for one of these.
func surveyGroup(ctx context.Context, c *config.Config) []view {
	var replicas []config.Replica
	members := c.Members()
	for _, member := range members {
		replicas = append(replicas, config.Replica{Name: member.Seat.String(), Addresses: member.Addresses})
	}
	views := survey(ctx, replicas)
	for i, v := range views {
		if r := replicas[i]; v.Group != "" && (v.Group != c.GroupName() || v.Succession != c.Succession) {
			views[i] = view{Name: r.Name, State: "other-group", err: fmt.Errorf("a replica of group %s answers at %s", siteOf(v.Group, v.Succession), r.HTTP)}
		}
		views[i].Group, views[i].Region, views[i].standby = c.GroupName(), c.Region, members[i].Standby
	}
	return views
}

// surveyAddresses sorts replicas by the group that they name. Those that do not answer may be all there
// is of another group, and so stand apart, unless they are just those that the only group lacks.
func surveyAddresses(ctx context.Context, addresses []string) (groups []groupView) {
	var replicas []config.Replica
	for _, address := range addresses {
		address = strings.TrimPrefix(address, "http://")
		replicas = append(replicas, config.Replica{Name: address, Addresses: config.Addresses{HTTP: address}})
	}
	views := survey(ctx, replicas)
	gateways := slices.DeleteFunc(slices.Clone(views), func(v view) bool { return !v.Gateway })
	views = slices.DeleteFunc(views, func(v view) bool { return v.Gateway })
	var silent []view
	for _, v := range views {
		if v.err != nil {
			silent = append(silent, v)
			continue
		}
		i := slices.IndexFunc(groups, func(g groupView) bool { return g.views[0].Group == v.Group && g.views[0].Succession == v.Succession })
		if i < 0 {
			i, groups = len(groups), append(groups, groupView{title: titleOf(v.Region, siteOf(v.Group, v.Succession))})
		}
		groups[i].views = append(groups[i].views, v)
	}
	switch {
	case len(groups) == 1 && len(groups[0].views[0].Voters) == len(views) && areMembers(ctx, silent, groups[0].views):
		groups[0].views = views
	case len(silent) > 0:
		groups = append(groups, groupView{"of no known group", silent})
	}
	if len(gateways) > 0 {
		groups = append(groups, groupView{"gateways", gateways})
	}
	return groups
}

// areMembers reports whether each silent address leads where those that answer have a member.
func areMembers(ctx context.Context, silent, answering []view) bool {
	var members []string
	for _, v := range answering {
		members = append(members, v.Addresses...)
	}
	slices.Sort(members)
	members = slices.Compact(members)
	return !slices.ContainsFunc(silent, func(v view) bool {
		return !slices.Contains(members, v.Name) && !slices.ContainsFunc(members, func(member string) bool { return isOnePlace(ctx, member, v.Name) })
	})
}

// isOnePlace reports whether two addresses are known to have the same port, and hosts that share an IP address.
func isOnePlace(ctx context.Context, a, b string) bool {
	hostA, portA, _ := net.SplitHostPort(a)
	hostB, portB, _ := net.SplitHostPort(b)
	if portA != portB {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	ofA, _ := net.DefaultResolver.LookupHost(ctx, hostA)
	ofB, _ := net.DefaultResolver.LookupHost(ctx, hostB)
	return slices.ContainsFunc(ofA, func(ip string) bool { return slices.Contains(ofB, ip) })
}
