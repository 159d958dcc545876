package client

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"net"
	"slices"

	"google.golang.org/grpc/credentials"
)

// keptSessions is more than a client has endpoints.
const keptSessions = 64

// resuming makes TLS resume a session only with the same endpoint and the same certificate. A session stands for the
// certificate that began it, so a plain cache would keep a renewed one from ever being shown.
type resuming struct {
	credentials.TransportCredentials
	config   *tls.Config
	sessions tls.ClientSessionCache
}

// secureWith leaves sessions to a configuration that has its own cache, or callbacks that a resumed session would skip.
func secureWith(config *tls.Config, sessions tls.ClientSessionCache) credentials.TransportCredentials {
	_, fromFiles := config.ClientSessionCache.(resumable)
	plain := credentials.NewTLS(config)
	if config.VerifyPeerCertificate != nil || !fromFiles && (config.ClientSessionCache != nil || config.GetClientCertificate != nil) {
		return plain
	}
	return resuming{plain, config, sessions}
}

func (r resuming) ClientHandshake(ctx context.Context, endpoint string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	config, owner := r.config.Clone(), endpoint
	if config.GetClientCertificate != nil {
		identity, err := config.GetClientCertificate(new(tls.CertificateRequestInfo))
		if config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return identity, err }; err == nil {
			owner = fmt.Sprintf("%s %x", endpoint, sha256.Sum256(slices.Concat(identity.Certificate...)))
		}
	}
	config.ClientSessionCache = sessionOf{owner, r.sessions}
	return credentials.NewTLS(config).ClientHandshake(ctx, endpoint, socket)
}

func (r resuming) Clone() credentials.TransportCredentials {
	return resuming{r.TransportCredentials.Clone(), r.config, r.sessions}
}

// sessionOf is one place in a cache.
type sessionOf struct {
	owner string
	cache tls.ClientSessionCache
}

func (s sessionOf) Get(string) (*tls.ClientSessionState, bool)    { return s.cache.Get(s.owner) }
func (s sessionOf) Put(_ string, session *tls.ClientSessionState) { s.cache.Put(s.owner, session) }

// resumable marks a configuration by [LoadTLS], whose certificate may be asked for before a handshake. It keeps
// nothing, so other users of that configuration resume no session.
type resumable struct{}

func (resumable) Get(string) (*tls.ClientSessionState, bool) { return nil, false }
func (resumable) Put(string, *tls.ClientSessionState)        {}
