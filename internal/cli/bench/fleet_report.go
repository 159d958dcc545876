package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Fleet is what the mix of that name adds to a [Report].
type Fleet struct {
	// Controllers are those in this report, and Of those in the whole fleet.
	Controllers int `json:"controllers"`
	Of          int `json:"of"`
	// Shares has the controllers' numbers, each from the first up to but not including the second.
	Shares     [][2]int   `json:"shares"`
	Dispatches []Dispatch `json:"dispatches"`
	// Slowest is the longest that any dispatch took to reach any controller.
	Slowest Millis `json:"slowest_dispatch_ms"`

	// Back has the controllers that were back at the end of each second.
	Back []int64 `json:"back"`
	// LastBack is when the last controller that was away in the window came back, from its start. It is 0 if none was.
	LastBack Millis `json:"last_back_ms"`
	// Reconnects counts the connections that ended after their controllers had been back, and Left the same by endpoint.
	Reconnects int64            `json:"reconnects"`
	Left       map[string]int64 `json:"left"`
	// FailedAttempts counts those that ended before, and Departures all by their cause.
	FailedAttempts int64            `json:"failed_attempts"`
	Departures     map[string]int64 `json:"departures"`
	// Handshakes is how long each waited for the load's own processors. The time to come back includes it.
	Handshakes Waits `json:"handshake_lateness"`
	// Losses has the first few leases that were lost.
	Losses []Loss `json:"losses,omitempty"`
}

// A Loss says when a lease was last renewed, and when it was found gone, in seconds from the start of the window.
type Loss struct {
	Renewed float64 `json:"renewed"`
	Gone    float64 `json:"gone"`
}

func (f *Fleet) noteLosses(losses ...Loss) {
	const listed = 10
	f.Losses = append(f.Losses, losses[:min(len(losses), max(listed-len(f.Losses), 0))]...)
}

// DescribeLosses lists them.
func (f *Fleet) DescribeLosses() string {
	var words []string
	for _, loss := range f.Losses {
		words = append(words, fmt.Sprintf("renewed at %.1f s and gone at %.1f", loss.Renewed, loss.Gone))
	}
	return strings.Join(words, "; ")
}

// Dispatch is one change of the signal. Its times run from when it fell due.
type Dispatch struct {
	// Due is in seconds from the start of the window.
	Due float64 `json:"due"`
	// Written is when the group acknowledged it. It is 0 if it never did, or the first shard is not in the report.
	Written Millis `json:"written_ms"`
	// Heard has each controller's wait, so its Max is the time to the last. One that never had it has failed.
	Heard Waits `json:"heard"`
	// Read counts those who had it, or a later one, by reading the signal after their watches' history was gone.
	Read int64 `json:"read"`
}

var forever = Millis(math.Inf(1))

func inMillis(d time.Duration) Millis { return Millis(d.Microseconds()) / 1000 }

func mergeFleets(parts []Report) (*Fleet, error) {
	first := parts[0].Fleet
	if first == nil {
		return nil, nil
	}
	sum := &Fleet{
		Of: first.Of, Dispatches: make([]Dispatch, len(first.Dispatches)), Back: make([]int64, len(first.Back)),
		Left: map[string]int64{}, Departures: map[string]int64{},
	}
	for _, part := range parts {
		f := part.Fleet
		if f == nil || f.Of != sum.Of || len(f.Dispatches) != len(sum.Dispatches) || len(f.Back) != len(sum.Back) {
			return nil, errors.New("the reports are not of one fleet: give every shard the same --controllers")
		}
		sum.add(f)
	}
	slices.SortFunc(sum.Shares, func(a, b [2]int) int { return cmp.Compare(a[0], b[0]) })
	for i := 1; i < len(sum.Shares); i++ {
		if sum.Shares[i][0] < sum.Shares[i-1][1] {
			return nil, fmt.Errorf("controller %d is in two reports: give each shard its own I, and all the same N and --processes", sum.Shares[i][0])
		}
	}
	sum.Handshakes.summarize()
	for i := range sum.Dispatches {
		sum.Dispatches[i].Heard.summarize()
		sum.Slowest = max(sum.Slowest, sum.Dispatches[i].Heard.Max)
	}
	return sum, nil
}

func (f *Fleet) add(part *Fleet) {
	f.Controllers += part.Controllers
	f.Shares = append(f.Shares, part.Shares...)
	for i, d := range part.Dispatches {
		sum := &f.Dispatches[i]
		sum.Due, sum.Written, sum.Read = d.Due, max(sum.Written, d.Written), sum.Read+d.Read
		sum.Heard.merge(d.Heard)
	}
	for second, back := range part.Back {
		f.Back[second] += back
	}
	f.LastBack = max(f.LastBack, part.LastBack)
	f.Handshakes.merge(part.Handshakes)
	f.noteLosses(part.Losses...)
	f.FailedAttempts += part.FailedAttempts
	for endpoint, count := range part.Left {
		f.Left[endpoint] += count
		f.Reconnects += count
	}
	for kind, count := range part.Departures {
		f.Departures[kind] += count
	}
}

func (f *Fleet) printDispatches(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 3, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "dispatch at\theard\tby a read\tnever\twritten ms\tp50 ms\tp99 ms\tthe last ms\t")
	for _, d := range f.Dispatches {
		written := "-"
		if d.Written > 0 {
			written = d.Written.String()
		}
		fmt.Fprintf(table, "%.1f s\t%s\t%s\t%s\t%s\t%v\t%v\t%v\t\n", d.Due, humanize.Comma(d.Heard.Answered), humanize.Comma(d.Read),
			humanize.Comma(d.Heard.Failed), written, d.Heard.P50, d.Heard.P99, d.Heard.Max)
	}
}

// DescribeBack lists the controllers that were back at the end of each second. A repeated figure is given once, with its count.
func (f *Fleet) DescribeBack() string {
	var words []string
	for rest := f.Back; len(rest) > 0; {
		run := slices.IndexFunc(rest, func(back int64) bool { return back != rest[0] })
		if run < 0 {
			run = len(rest)
		}
		word := strconv.FormatInt(rest[0], 10)
		if run > 1 {
			word += fmt.Sprintf(" (%d s)", run)
		}
		words, rest = append(words, word), rest[run:]
	}
	return strings.Join(words, ", ")
}

// DescribeReconnects says how many there were, from where, and why.
func (f *Fleet) DescribeReconnects() string {
	text := fmt.Sprintf("%d, and %d attempts that failed", f.Reconnects, f.FailedAttempts)
	for _, endpoint := range slices.Sorted(maps.Keys(f.Left)) {
		text += fmt.Sprintf("; %d left %s", f.Left[endpoint], endpoint)
	}
	for _, kind := range slices.Sorted(maps.Keys(f.Departures)) {
		text += fmt.Sprintf("; %d times %s", f.Departures[kind], kind)
	}
	return text
}

func (f *Fleet) printFigures(line func(name, format string, arguments ...any)) {
	if f.Controllers != f.Of {
		line("PART OF A FLEET", "%s of %s controllers", humanize.Comma(int64(f.Controllers)), humanize.Comma(int64(f.Of)))
	}
	line("slowest dispatch", "%v ms to the last controller", f.Slowest)
	line("back, by the second", "%s", f.DescribeBack())
	switch {
	case f.LastBack == forever:
		line("the last was back", "never")
	case f.LastBack > 0:
		line("the last was back", "at %.1f s", float64(f.LastBack)/1000)
	}
	line("reconnects", "%s", f.DescribeReconnects())
	if f.Losses != nil {
		line("some lost leases", "%s", f.DescribeLosses())
	}
	if late := f.Handshakes; late.Answered > 0 {
		line("handshakes ran late", "p50 %v ms, p99 %v ms, max %v ms", late.P50, late.P99, late.Max)
	}
}
