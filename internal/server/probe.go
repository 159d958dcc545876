package server

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"github.com/keelhaul/keelhaul/internal/server/worker"
)

// probes look at the replica's three ports.
func (s *server) probes(clients, web net.Addr) *worker.Probes {
	p := &worker.Probes{
		Clients: clients, Web: web, Announce: s.listener.ExpectProbe, Registry: s.metrics.registry, Refused: s.batcher.Metrics.Refused, Evicted: &s.metrics.evictions,
		Check: func(ctx context.Context) error { return errors.Join(s.network.Check(ctx), s.broker.Check()) },
	}
	if s.config.ClientsNeedTLS() {
		renewed := s.config.PeerConfig().Renewed // The certificate that it started with may be revoked later.
		p.TLS = &tls.Config{RootCAs: s.config.Authority, ServerName: "localhost"}
		p.TLS.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return renewed(), nil }
	}
	return p
}
