package worker

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// refusals has the label of each reason to refuse a certificate. Any other reason is otherRefusal.
var refusals = map[error]string{
	rights.ErrMissing: "missing", rights.ErrUntrusted: "untrusted", rights.ErrExpired: "expired", rights.ErrRevoked: "revoked", rights.ErrNoRole: "no-role",
	access.ErrOtherGateway: "other-gateway",
}

const otherRefusal = "invalid"

// Refusals counts the connections that are refused for their certificates.
type Refusals struct{ counts *prometheus.CounterVec }

// CountRefusals adds the metrics about refused calls, and clients' certificates.
func CountRefusals(registry prometheus.Registerer, controller func() *access.Controller) Refusals {
	with := promauto.With(registry)
	counts := with.NewCounterVec(prometheus.CounterOpts{
		Name: "keelhaul_refused_certificates_total", Help: "Connections that were refused for their certificate, or by the client port for having none.",
	}, []string{"reason"})
	counts.WithLabelValues(otherRefusal)
	for _, reason := range refusals {
		counts.WithLabelValues(reason)
	}
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "keelhaul_expiring_certificates", Help: "Clients' connections with a certificate that has less than 30 days and less than a fifth of its life left.",
	}, func() float64 { return float64(controller().Expiring()) })
	for reason := range pb.Refusals {
		with.NewCounterFunc(prometheus.CounterOpts{
			Name: "keelhaul_refusals_total", Help: "Calls that were refused, and so not executed, by the rule that refused them.", ConstLabels: prometheus.Labels{"reason": reason.Label()},
		}, func() float64 { return float64(controller().Refused(reason)) })
	}
	return Refusals{counts}
}

// Count returns a short text that tells the client from others, and what to log. It bounds all that it takes of a certificate, which may be a stranger's.
func (r Refusals) Count(from net.Addr, shown *x509.Certificate, why error) (client, reason string, private []any) {
	reason = otherRefusal
	for err, label := range refusals {
		if errors.Is(why, err) {
			reason = label
		}
	}
	r.counts.WithLabelValues(reason).Inc()
	private = []any{"from", from.String(), "why", fmt.Sprintf("%.400s", why)}
	client = access.SourceOf(from).String()
	if shown != nil {
		name, serial := fmt.Sprintf("%.80s", shown.Subject.CommonName), fmt.Sprintf("%.80s", rights.SerialText(shown.SerialNumber))
		client = serial + " " + name
		private = append(private, "name", name, "serial", serial, "issuer", fmt.Sprintf("%.80s", shown.Issuer.CommonName))
	}
	return client, reason, private
}

// Refused devices retry for ever, and would use up a limit on all refusals. So each is logged once in a period, and the
// limit is on how many are.
const LogPeriod, LogsPerPeriod = 10 * time.Minute, 1000

// A LogLimit has the subjects that were logged since a time. The zero LogLimit is ready.
type LogLimit struct {
	mutex  sync.Mutex
	since  time.Time
	logged map[string]bool
}

// Allows reports whether a subject may be logged, and then takes it that it has been.
func (l *LogLimit) Allows(now time.Time, subject string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.logged == nil || now.Sub(l.since).Abs() >= LogPeriod {
		l.since, l.logged = now, map[string]bool{}
	}
	if l.logged[subject] || len(l.logged) >= LogsPerPeriod {
		return false
	}
	l.logged[subject] = true
	return true
}
