package bench

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/keelhaul/keelhaul/internal/cli/bench/rawgrpc"
)

// config is one run. Its sizes and rates are for each region, over all shards.
type config struct {
	API         string
	Connections int
	Metrics     []string
	// connect replaces the network of etcd's API, so that tests can run in simulated time.
	connect rawgrpc.Connector
	// standIn is set if connections have only their own rights. See [pool.addStandIns].
	standIn func(number int) (*tls.Config, error)

	Mix                   string
	Seed                  uint32
	Size                  uint64
	ValueSize             int
	ValueSpread           bool
	Controllers, Counters int
	// Watches is negative for the mix's own number.
	Watches  int
	LeaseTTL time.Duration
	LoadOnly bool

	Rate, Burst              float64
	Peak                     bool
	Concurrency, Outstanding int
	WarmUp, Ramp, Duration   time.Duration
	RetryAfter, GiveUpAfter  time.Duration
	HedgeAfter, ReconnectAt  time.Duration

	// Shard counts from 1.
	Shard, Shards int
	StartAt       int64
	// cue, if set, is called when the leases and watches are in place, and returns when the warm-up begins.
	cue func() (time.Time, error)
}

func (c config) validate() error {
	_, known := mixes[c.Mix]
	switch {
	case c.API != "etcd" && c.API != "clientv3" && c.API != "keelhaul":
		return fmt.Errorf("--api is etcd, clientv3 or keelhaul, not %q", c.API)
	case !known:
		return fmt.Errorf("--mix is grid, writes, reads or fleet, not %q", c.Mix)
	case c.Shard < 1 || c.Shard > c.Shards:
		return errors.New("--shard is I/N, with I from 1 to N")
	case c.Mix == fleetMix && c.leaseTTL() <= renewEvery:
		return fmt.Errorf("a fleet renews every %v, so it needs a longer --lease-ttl", renewEvery)
	case c.Shards > 1 && c.StartAt == 0 && c.cue == nil:
		return errors.New("--shard needs --start-at, so that the shards run together")
	case c.ValueSize < smallestValue || c.ValueSize > largestValue:
		return fmt.Errorf("--value-size is from %d to %d", smallestValue, largestValue)
	case c.Size > 64<<30 || c.records() < 3:
		return errors.New("--size is from three records to 64 GiB")
	case min(c.Controllers, c.Counters, c.Connections, c.Concurrency, c.Outstanding) < c.Shards:
		return errors.New("--controllers, --counters, --connections, --concurrency and --outstanding are at least 1 for each shard")
	case max(c.Controllers, c.Counters, c.Connections, c.Concurrency, c.Outstanding) > 1<<24:
		return errors.New("--controllers, --counters, --connections, --concurrency and --outstanding are at most 16,777,216")
	case !(c.Rate >= 1 && c.Rate <= 1e8):
		return errors.New("--rate is from 1 to 100,000,000; for a closed loop use --peak")
	case !(c.Burst >= 1 && c.Burst <= 9):
		return errors.New("--burst is from 1 to 9")
	case c.Duration <= 0 || c.Duration > 24*time.Hour:
		return errors.New("--duration is more than 0 and at most 24h")
	case c.WarmUp < 0 || c.RetryAfter < 0 || c.GiveUpAfter <= 0:
		return errors.New("--warm-up and --retry-after are not negative, and --give-up-after is positive")
	case c.Ramp < 0 || c.Ramp > c.WarmUp:
		return errors.New("--ramp is from 0 to --warm-up")
	case c.ReconnectAt != 0 && c.API != "etcd":
		return errors.New("--reconnect-at needs --api etcd")
	case c.LeaseTTL < 0 || c.LeaseTTL%time.Second != 0:
		return errors.New("--lease-ttl is a whole number of seconds")
	case c.Mix == fleetMix && c.API != "etcd":
		return errors.New("--mix fleet needs --api etcd")
	case c.Mix == fleetMix && c.records() < c.Controllers:
		return fmt.Errorf("--mix fleet needs a setpoint for each controller: give a --size of at least %d", c.Controllers*(keyBytes+c.ValueSize))
	case c.Mix == fleetMix && c.Duration <= dispatchOffset:
		return fmt.Errorf("--mix fleet needs a --duration of over %v, for its first dispatch", dispatchOffset)
	}
	return nil
}

// share is this shard's part of a total.
func (c config) share(total int) int { return (total + c.Shards - c.Shard) / c.Shards }

// root begins every key of the run's data.
func (c config) root(prefix string) string { return fmt.Sprintf("%s%08x/", prefix, c.Seed) }

func (c config) records() int { return int(c.Size / uint64(keyBytes+c.ValueSize)) }

func (c config) connections() int { return c.share(min(c.Connections, c.Controllers)) }

func (c config) rate() float64 {
	if c.Peak {
		return 0
	}
	return c.Rate / float64(c.Shards)
}

func (c config) watches() int {
	if c.Watches < 0 {
		return min(mixes[c.Mix].watches, c.records())
	}
	return min(c.Watches, c.records())
}

// leaseTTL by default outlasts the run, so that a low rate does not turn into a test of expiry.
func (c config) leaseTTL() time.Duration {
	if c.LeaseTTL != 0 {
		return c.LeaseTTL
	} else if c.Mix == fleetMix {
		return fleetTTL
	}
	return (c.WarmUp + c.Duration + 5*time.Minute).Truncate(time.Second)
}
