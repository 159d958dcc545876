package dock

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

const (
	censusTimeout = 5 * time.Second
	// maxReportBytes is more than the clients of a gateway take, and minListingBytes less than any of them does.
	maxReportBytes, minListingBytes = 32 << 20, 64
)

var errUnasked = status.Error(codes.FailedPrecondition, "no census is under way, or the report is too long")

// A census asks the gateways that use this replica for their clients' certificates. It keeps nothing afterwards.
type census struct {
	// turn is held throughout.
	turn    sync.Mutex
	mutex   sync.Mutex
	reports map[*access.Caller]*report
}

type report struct {
	listings []rights.Listing
	bytes    int
	done     chan struct{}
}

// Certificates returns those of the gateways' clients, and the names of the gateways that have not told it in time.
func (d *Dock) Certificates(ctx context.Context) (all []rights.Listing, silent []string) {
	c, reports := &d.census, map[*access.Caller]*report{}
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mutex.Lock()
	d.mutex.Lock()
	for l, used := range d.links {
		if used {
			reports[l.call.Caller()] = &report{done: make(chan struct{})}
			l.censusDue.Store(true)
		}
	}
	d.mutex.Unlock()
	c.reports = reports
	c.mutex.Unlock()

	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	for caller, r := range reports {
		select {
		case <-r.done:
		case <-ctx.Done():
			if !r.whole() {
				name, _ := caller.Client()
				silent = append(silent, name)
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reports = nil
	for _, r := range reports {
		all = append(all, r.listings...)
	}
	return all, silent
}

func (r *report) whole() bool {
	select {
	case <-r.done:
		return true
	default:
		return false
	}
}

// Report believes a gateway only about the names that it may speak for.
func (d *Dock) Report(ctx context.Context, request *pb.ReportRequest) (*pb.ReportResponse, error) {
	caller := access.From(ctx)
	d.census.mutex.Lock()
	defer d.census.mutex.Unlock()
	r := d.census.reports[caller]
	if r == nil || r.whole() || r.bytes > maxReportBytes {
		return nil, errUnasked
	}
	r.bytes += max(len(request.Listings), minListingBytes)
	for line := range bytes.Lines(request.Listings) {
		var l rights.Listing
		if len(line) < minListingBytes || json.Unmarshal(line, &l) != nil {
			return nil, status.Error(codes.InvalidArgument, "the report is malformed")
		}
		words := strings.Join(slices.Concat([]string{l.Name, l.Serial, string(l.State)}, l.For), "")
		if caller.SpeaksFor(l.Name) && !strings.ContainsFunc(words, func(r rune) bool { return !unicode.IsPrint(r) }) {
			r.listings = append(r.listings, l)
		}
	}
	if request.Last {
		close(r.done)
	}
	return new(pb.ReportResponse), nil
}
