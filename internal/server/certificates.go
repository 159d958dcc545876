package server

import (
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// CertificatesPath on the client port gives a [rights.Listing] for each connection, to a client with all rights.
const CertificatesPath = "/keelhaul/authority/certificates"

// refusals has the label of each reason to refuse a certificate. Any other reason is otherRefusal.
var refusals = map[error]string{
	rights.ErrMissing: "missing", rights.ErrUntrusted: "untrusted", rights.ErrExpired: "expired", rights.ErrRevoked: "revoked", rights.ErrNoRole: "no-role",
}

const otherRefusal = "invalid"

func (m *metrics) addCertificates(s *server) {
	with := promauto.With(m.registry)
	m.refused = with.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_refused_certificates_total", Help: "Connections to the client port that were refused for their certificate, or for having none.",
	}, []string{"reason"})
	m.refused.WithLabelValues(otherRefusal)
	for _, reason := range refusals {
		m.refused.WithLabelValues(reason)
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_expiring_certificates", Help: "Clients' connections with a certificate that has less than 30 days and less than a fifth of its life left.",
	}, func() float64 { return float64(s.access.Expiring()) })
}

// groupTime is the median of the replicas' clocks, so that a minority of wrong ones expires no certificate.
func (s *server) groupTime() time.Time {
	if median := s.View().Clock; median != 0 {
		return time.UnixMicro(int64(median))
	}
	return time.Now()
}

// reportRefusal bounds all that it logs of a certificate, which may be a stranger's.
func (s *server) reportRefusal(from net.Addr, shown *x509.Certificate, why error) {
	reason := otherRefusal
	for err, label := range refusals {
		if errors.Is(why, err) {
			reason = label
		}
	}
	s.metrics.refused.WithLabelValues(reason).Inc()
	private := []any{"from", from.String(), "why", fmt.Sprintf("%.400s", why)}
	client := access.SourceOf(from).String()
	if shown != nil {
		name, serial := fmt.Sprintf("%.80s", shown.Subject.CommonName), fmt.Sprintf("%.80s", rights.SerialText(shown.SerialNumber))
		client = serial + " " + name
		private = append(private, "name", name, "serial", serial, "issuer", fmt.Sprintf("%.80s", shown.Issuer.CommonName))
	}
	s.events.emitRefusal(time.Now(), client, reason, private...)
}

func (s *server) listCertificates(w http.ResponseWriter, r *http.Request) {
	if err := r.Context().Value(http.LocalAddrContextKey).(*access.Address).Caller.MayAll(); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(time.Minute)) // any real connection can do that
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(s.access.Certificates()) // fails only if the client has gone
}
