package bench

import (
	"errors"
	"strings"
	"time"
)

// Report is the result of a run. Beside each figure it keeps the counts behind
// it, so that the reports of several load processes merge without loss.
type Report struct {
	API  string `json:"api"`
	Mix  string `json:"mix"`
	Seed uint32 `json:"seed"`
	// Offered is in operations a second, or 0 for a closed loop.
	Offered     float64 `json:"offered"`
	Records     int     `json:"records"`
	Connections int     `json:"connections"`
	// Rights is "own rights", "all rights", "one certificate" or "plain text".
	Rights  string    `json:"rights"`
	Start   time.Time `json:"start"`
	Seconds float64   `json:"seconds"`

	Throughput float64          `json:"throughput"`
	All        Waits            `json:"all"`
	Operations map[string]Waits `json:"operations"`
	Failures   map[string]int64 `json:"failures"`
	// Failing is how long the requests that failed took to do so.
	Failing Waits `json:"failing"`
	// LongestStall is the longest time with no write acknowledged.
	LongestStall Millis `json:"longest_write_stall_ms"`
	// Written has a bit for each millisecond, set if a write was acknowledged in it.
	Written []byte `json:"written"`
	// ChangedBytes adds up the keys and values that acknowledged writes changed.
	ChangedBytes int64 `json:"changed_bytes"`

	SwapsLost   int64 `json:"compare_and_sets_lost"`
	AddsRetried int64 `json:"adds_retried"`
	// Repeated counts the answers for which the etcd driver tried a second replica.
	Repeated int64 `json:"repeated"`
	// LeasesLost counts the leases that expired although their controllers kept trying to renew them.
	LeasesLost int64 `json:"leases_lost"`
	// NewEpoch means that the group announced possible loss, other than by a roll call. The counters were then not added up.
	NewEpoch bool `json:"new_epoch"`

	WatchEvents      int64 `json:"watch_events"`
	WatchesRestarted int64 `json:"watches_restarted"`
	// WatchesBehind had still not seen their key's last change when the run gave up on them.
	WatchesBehind int64 `json:"watches_behind"`
	// Unchecked says why the checks after the run could not be made, or were not passed in time.
	Unchecked string `json:"unchecked,omitempty"`

	Fleet     *Fleet            `json:"fleet,omitempty"`
	Generator Generator         `json:"generator"`
	Servers   *Servers          `json:"servers,omitempty"`
	Series    []Second          `json:"series"`
	Regions   map[string]Report `json:"regions,omitempty"`
}

// Second has the operations that ended in one second, and the waits of those that fell due in it.
type Second struct {
	Completed int64 `json:"completed"`
	Waits     Waits `json:"waits"`
}

// Generator is what the load generator itself added and used.
type Generator struct {
	// Lateness runs from when a request fell due until it was begun. Waits include it.
	Lateness Waits `json:"lateness"`
	Usage
}

// Servers is what the replicas' own metrics say.
type Servers struct {
	Usage
	// Measured counts the replicas that lived through the run; the others' use is unknown.
	Measured   int   `json:"measured"`
	Listed     int   `json:"listed"`
	LargestRSS int64 `json:"largest_rss_bytes"`
}

// Usage is processor time within the measured window.
type Usage struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PerOperation float64 `json:"cpu_us_per_operation"`
}

// Merge joins the reports of shards or regions that ran side by side.
func Merge(parts []Report) (Report, error) {
	first := parts[0]
	sum := Report{
		API: first.API, Mix: first.Mix, Seed: first.Seed, Records: first.Records, Rights: first.Rights, Start: first.Start, Seconds: first.Seconds,
		Operations: map[string]Waits{}, Failures: map[string]int64{}, Regions: map[string]Report{},
		Series: make([]Second, len(first.Series)), Written: make([]byte, len(first.Written)),
	}
	regions := map[string][]Report{}
	for _, part := range parts {
		if part.API != sum.API || part.Mix != sum.Mix || part.Seed != sum.Seed || part.Seconds != sum.Seconds ||
			part.Start.Sub(sum.Start).Abs() > time.Millisecond || len(part.Series) != len(sum.Series) || len(part.Written) != len(sum.Written) {
			return Report{}, errors.New("the reports are not of one run: give every shard the same --api, --mix, --seed, --warm-up, --duration and --start-at")
		}
		sum.add(part)
		for name, region := range part.Regions {
			regions[name] = append(regions[name], region)
		}
	}
	for name, shards := range regions {
		var err error
		if sum.Regions[name], err = Merge(shards); err != nil {
			return Report{}, err
		}
	}
	sum.summarize()
	var err error
	sum.Fleet, err = mergeFleets(parts)
	return sum, err
}

// Incomplete returns an error if the run has its figures, but did not pass all its checks.
func (r Report) Incomplete() error {
	if r.Unchecked == "" {
		return nil
	}
	return errors.New("the run is not fully checked: " + r.Unchecked)
}

func (r *Report) add(part Report) {
	r.Offered += part.Offered
	r.Connections += part.Connections
	for name, waits := range part.Operations {
		sum := r.Operations[name]
		sum.merge(waits)
		r.Operations[name] = sum
	}
	for kind, count := range part.Failures {
		r.Failures[kind] += count
	}
	for i, second := range part.Series {
		r.Series[i].Completed += second.Completed
		r.Series[i].Waits.merge(second.Waits)
	}
	for i, bits := range part.Written {
		r.Written[i] |= bits
	}
	r.Failing.merge(part.Failing)
	r.ChangedBytes += part.ChangedBytes
	r.SwapsLost += part.SwapsLost
	r.AddsRetried += part.AddsRetried
	r.Repeated += part.Repeated
	r.LeasesLost += part.LeasesLost
	r.NewEpoch = r.NewEpoch || part.NewEpoch
	r.WatchEvents += part.WatchEvents
	r.WatchesRestarted += part.WatchesRestarted
	r.WatchesBehind += part.WatchesBehind
	if part.Unchecked != "" {
		r.Unchecked = strings.TrimPrefix(r.Unchecked+"; "+part.Unchecked, "; ")
	}
	r.Generator.Lateness.merge(part.Generator.Lateness)
	r.Generator.CPUSeconds += part.Generator.CPUSeconds
	// Every shard that reads the metrics sees the same servers.
	if r.Servers == nil && part.Servers != nil {
		r.Servers = new(*part.Servers)
	}
}

// summarize works out every figure from the counts.
func (r *Report) summarize() {
	r.All = Waits{}
	for name, waits := range r.Operations {
		waits.summarize()
		r.Operations[name] = waits
		r.All.merge(waits)
	}
	r.All.summarize()
	r.Failing.summarize()
	r.Generator.Lateness.summarize()

	var completed float64
	for i := range r.Series {
		r.Series[i].Waits.summarize()
		completed += float64(r.Series[i].Completed)
	}
	r.Throughput = completed / max(r.Seconds, 1e-3)
	r.Generator.PerOperation = r.Generator.CPUSeconds * 1e6 / max(completed, 1)
	if r.Servers != nil {
		r.Servers.PerOperation = r.Servers.CPUSeconds * 1e6 / max(completed, 1)
	}

	var stall Millis
	r.LongestStall = 0
	for milli := range min(int(r.Seconds*1000), 8*len(r.Written)) {
		if stall++; r.Written[milli/8]&(1<<(milli%8)) != 0 {
			stall = 0
		}
		r.LongestStall = max(r.LongestStall, stall)
	}
}
