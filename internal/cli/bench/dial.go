package bench

import (
	"context"
	"crypto/tls"
	"slices"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// loadConnections are enough to load the data.
const loadConnections = 36

// play makes the run, in this process or in several.
func (o *options) play(ctx context.Context, c config, groups map[string][]string, keys credentials, p *progress) (Report, error) {
	// Neither a shard nor a controller with only its own rights loads the data.
	if c.LoadOnly || c.Shards == 1 && (o.processes > 1 || keys.authority != nil) {
		loader := c
		loader.LoadOnly, loader.Connections = true, max(min(c.Connections, loadConnections), c.Shards)
		_, err := dialAndRun(ctx, loader, groups, slices.Repeat([]*tls.Config{keys.shared}, loader.connections()), asRegion, p)
		if err != nil || c.LoadOnly {
			return Report{}, err
		}
	}
	if o.processes > 1 {
		return runProcesses(ctx, c, o.processes, p)
	}
	if c.Mix == fleetMix {
		endpoints := groups[o.prefix]
		operator := slices.Repeat([]*tls.Config{keys.shared}, len(endpoints))
		return dialAndRun(ctx, c, groups, operator, func(r *region) player { return newFleet(r, endpoints, keys) }, p)
	}
	secure := make([]*tls.Config, c.connections())
	for i := range secure {
		var err error
		if secure[i], err = keys.of(i, c.rightsOf(i, groups)); err != nil {
			return Report{}, err
		}
	}
	if keys.rights() == ownRights {
		c.standIn = func(i int) (*tls.Config, error) { return keys.of(len(secure)+i, rights.Identity{All: true}) }
	}
	return dialAndRun(ctx, c, groups, secure, asRegion, p)
}

func asRegion(r *region) player { return r }

// dialAndRun makes one connection to each group for each TLS configuration.
func dialAndRun(ctx context.Context, c config, groups map[string][]string, secure []*tls.Config, playerOf func(*region) player, p *progress) (Report, error) {
	dial := dialEtcd
	if c.API == "keelhaul" {
		dial = dialKeelhaul
	}
	drivers, hangUp, err := dial(c, groups, secure)
	if err != nil {
		return Report{}, err
	}
	defer hangUp()
	return run(ctx, c, drivers, playerOf, p)
}
