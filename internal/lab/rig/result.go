package rig

import (
	"cmp"
	"math"

	"github.com/keelhaul/keelhaul/internal/cli/bench"
)

// result is the figures of one run.
type result struct {
	Side     string `json:"side"`
	Scenario string `json:"scenario"`
	Setup    string `json:"setup"`
	Error    string `json:"error,omitempty"`

	// Seconds is the length of the window, or zero if the run did not get that far.
	Seconds  float64  `json:"seconds"`
	Replicas []use    `json:"replicas"`
	Gateways []use    `json:"gateways,omitempty"`
	Rig      overhead `json:"rig"`
	// Load is nil for an idle group.
	Load  *bench.Report `json:"load,omitempty"`
	Fault *recovery     `json:"fault,omitempty"`
	// Peak is what the offered rate is a multiple of.
	Peak float64 `json:"peak,omitempty"`
	// Prompt is the operations a second that were served within 300 ms.
	Prompt float64 `json:"prompt"`
	// Wear is the amplification while the files were rewritten at their full size.
	Wear    float64 `json:"wear,omitempty"`
	Profile string  `json:"profile,omitempty"`
}

// never is the time of something that had not happened when the window ended.
const never = -1

// recovery is in seconds. Began and Ended count from the start of the window, and the others from Ended.
type recovery struct {
	Hit        string  `json:"hit"`
	Began      float64 `json:"began"`
	Ended      float64 `json:"ended"`
	FirstWrite float64 `json:"first_write"`
	FourFifths float64 `json:"four_fifths"`
	AllServe   float64 `json:"all_serve"`
	// Served is until 99% of the requests are answered again, and Prompt until as many are within 300 ms.
	Served float64 `json:"served"`
	Prompt float64 `json:"prompt"`
	// A fleet has these, unless they never happened. It may be back before the fault has ended.
	AllBack *float64 `json:"all_back,omitempty"`
	AllHear *float64 `json:"all_hear,omitempty"`
}

func (r *result) addLoad(report bench.Report) {
	r.Load, r.Prompt = &report, report.All.Within(bench.PromptMillis)/report.Seconds
	f := r.Fault
	if f == nil {
		return
	}
	f.FirstWrite, f.FourFifths = firstWrite(report, f.Ended), fourFifths(report, f.Ended)
	f.Served, f.Prompt = nearlyAll(report, f.Ended, math.MaxInt32), nearlyAll(report, f.Ended, bench.PromptMillis)
	if report.Fleet != nil {
		f.AllBack, f.AllHear = allBack(report.Fleet, f.Ended), allHear(report.Fleet, f)
	}
}

func firstWrite(report bench.Report, after float64) float64 {
	for milli := int(after * 1000); milli < 8*len(report.Written); milli++ {
		if report.Written[milli/8]&(1<<(milli%8)) != 0 {
			return max(float64(milli)/1000-after, 0)
		}
	}
	return never
}

func fourFifths(report bench.Report, after float64) float64 {
	return regained(report, after, func(s bench.Second) bool { return float64(s.Completed) >= 0.8*report.Offered })
}

// nearlyAll goes by the requests that fell due in each second, since their number varies by more than 1%.
func nearlyAll(report bench.Report, after float64, millis int64) float64 {
	return regained(report, after, func(s bench.Second) bool {
		return 100*s.Waits.Within(millis) >= 99*float64(s.Waits.Answered+s.Waits.Failed)
	})
}

// regained finds the end of the first of five good seconds in a row. Fewer will do if they are the last of the window.
func regained(report bench.Report, after float64, good func(bench.Second) bool) float64 {
	first := never
	for second := int(after); second < int(report.Seconds) && (first == never || second < first+5); second++ {
		if !good(report.Series[second]) {
			first = never
		} else if first == never {
			first = second
		}
	}
	if first == never {
		return never
	}
	return float64(first+1) - after
}

func (r result) operations() float64 { return max(r.Load.Throughput*r.Seconds, 1) }

// total and most are over the replicas.
func (r result) total(of func(use) float64) (sum float64) {
	for _, u := range r.Replicas {
		sum += of(u)
	}
	return sum
}

func (r result) most(of func(use) float64) (most float64) {
	for _, u := range r.Replicas {
		most = max(most, of(u))
	}
	return most
}

func cpu(u use) float64       { return u.CPUSeconds }
func busy(u use) float64      { return u.BusySeconds }
func bytesIn(u use) float64   { return float64(u.Traffic.In()) }
func bytesOut(u use) float64  { return float64(u.Traffic.Out()) }
func diskBytes(u use) float64 { return float64(u.DiskBytes) }
func fileBytes(u use) float64 { return float64(u.Files) }
func memory(u use) float64    { return float64(u.Memory) }
func writes(u use) float64    { return float64(u.DiskWrites) }

func (r result) microsEach(of func(use) float64) float64 { return 1e6 * r.total(of) / r.operations() }

func (r result) mbit(bytes float64) float64 { return bytes * 8e-6 / r.Seconds }

// amplification is the bytes that the mean replica's disk was given for each byte that clients changed.
func (r result) amplification() float64 {
	return cmp.Or(r.Wear, r.meanDiskBytes()/float64(max(r.Load.ChangedBytes, 1)))
}

func (r result) meanDiskBytes() float64 { return r.total(diskBytes) / float64(len(r.Replicas)) }
