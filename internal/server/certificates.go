package server

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// CertificatesPath on the client port gives a [rights.Listing] for each connection, to a client with all rights.
// That includes its gateways' connections. A second array follows, with the names of any gateways that did not answer.
const CertificatesPath = "/keelhaul/authority/certificates"

// groupTime is the median of the replicas' clocks, so that a minority of wrong ones expires no certificate.
func (s *server) groupTime() time.Time {
	if median := s.View().Clock; median != 0 {
		return time.UnixMicro(int64(median))
	}
	return time.Now()
}

func (s *server) reportRefusal(from net.Addr, shown *x509.Certificate, why error) {
	client, reason, private := s.metrics.refused.Count(from, shown, why)
	s.events.emitRefusal(time.Now(), client, reason, private...)
}

func (s *server) listCertificates(w http.ResponseWriter, r *http.Request) {
	if err := r.Context().Value(http.LocalAddrContextKey).(*access.Address).Caller.MayAll(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute)) // any real connection can do that
	w.Header().Set("Content-Type", "application/json")
	behind, silent := s.dock.Load().Certificates(r.Context())
	out := json.NewEncoder(w)
	_ = errors.Join(out.Encode(append(s.access.Certificates(), behind...)), out.Encode(silent)) // fails only if the client has gone
}
