package goon

import (
	"crypto/ecdsa"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

const (
	// maxBytes is several times a report or an order.
	maxBytes = 2 << 10
	// callTimeout leaves room for a handshake among those of all the clients that return after a blackout.
	callTimeout = 20 * time.Second
)

// Handler serves [Path] for one replica.
type Handler struct {
	Authority *ecdsa.PublicKey
	Report    func() Report
	// Obey passes on an order that the authority has signed. The node judges it again.
	Obey func(dead protocol.Seats, at protocol.Moment)
}

func (h *Handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(callTimeout)) // any real connection can do that
	var order Order
	switch report := h.Report(); {
	case r.Method == http.MethodGet:
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(report) // fails only if the client has gone
	case r.Method != http.MethodPost:
		http.Error(w, "use GET or POST", http.StatusMethodNotAllowed)
	case decode(r.Body, &order) != nil:
		http.Error(w, "that is no order", http.StatusBadRequest)
	case report.State != consensus.StateDoubt || !consensus.StillCounts(order.Moment, report.Moment):
		// This comes first, so that a replica which has work to do checks no signature.
		http.Error(w, "this replica is not in the wait for which the order was given", http.StatusConflict)
	case !order.signedBy(h.Authority, report.Group, report.Seat):
		http.Error(w, "the group's authority has not signed this order", http.StatusForbidden)
	default:
		h.Obey(order.Dead, order.Moment)
		w.WriteHeader(http.StatusAccepted)
	}
}

func decode(body io.Reader, into any) error {
	return json.NewDecoder(io.LimitReader(body, maxBytes)).Decode(into)
}
