package server

import (
	"errors"
	"io"
	"net/http"
	"strings"

	"github.com/keelhaul/keelhaul/internal/config"
)

const (
	// RetirePath takes the authority's order that this site must never serve again, on the client port.
	RetirePath = "/keelhaul/retire"
	// StateRetired is the state of a replica that has such an order. It opens only its HTTP port.
	StateRetired = "retired"
	// RetiresWithin is how soon a replica that has taken the order stops, unless its disk hangs.
	RetiresWithin = reviewInterval

	maxOrderBytes = 1 << 10
)

// errRetired ends a server, so that it can stand by.
var errRetired = errors.New("its site is retired")

// takeRetirement keeps the order, and has the files reviewed at once, which ends the server.
func (s *server) takeRetirement(w http.ResponseWriter, r *http.Request) {
	order, err := io.ReadAll(io.LimitReader(r.Body, maxOrderBytes))
	if err == nil {
		err = s.config.KeepRetirement(order)
	}
	switch {
	case errors.Is(err, config.ErrNotItsOrder):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		w.Header().Set("Content-Length", "0")
		_ = http.NewResponseController(w).Flush() // If the answer is lost, /status tells.
		select {
		case s.reviewNow <- struct{}{}:
		default:
		}
	}
}

// reasonToStandBy says why a replica must not run, if it must not.
func reasonToStandBy(c *config.Config) (state, reason string) {
	if files := c.Retirements(); len(files) > 0 {
		return StateRetired, "its authority has retired this site; the order is in " + strings.Join(files, ", ")
	}
	return reasonToLeaveFiles(c)
}
