package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

// A keyring has a gateway's credentials. A nil keyring is that of plain text.
//
// Invariant: latest is what the files hold, or their spare copy.
// Restored: each review reads them again. Damage to first fails the probes or the check of the settings.
type keyring struct {
	dir    string
	first  *config.GatewayKeys
	latest atomic.Pointer[config.GatewayKeys]
	// unread is why the last review could use neither the files nor their copy.
	unread atomic.Pointer[error]
}

func openKeyring(dir string) (*keyring, error) {
	first, err := config.LoadGatewayKeys(dir)
	if err != nil {
		return nil, err
	}
	k := &keyring{dir: dir, first: first}
	k.latest.Store(first)
	return k, nil
}

var errOtherRights = errors.New("its new certificate has another name, authority or rights, so its clients must connect again")

// review takes up a renewed certificate. A watch is judged only when it begins, so other rights take a new worker.
func (k *keyring) review() error {
	if k == nil {
		return nil
	}
	keys, err := config.LoadGatewayKeys(k.dir)
	if k.unread.Store(&err); err != nil {
		return nil
	}
	// While new files are being copied, the spare copy may be older than what is in use.
	if keys.Damage != nil && keys.Generation < k.latest.Load().Generation {
		k.unread.Store(&keys.Damage)
		return nil
	}
	if was := k.first; keys.Name != was.Name || !slices.Equal(keys.For, was.For) || !keys.Includes(&was.Identity) || !was.Includes(&keys.Identity) ||
		!keys.AuthorityKey.Equal(was.AuthorityKey) {
		return errOtherRights
	}
	k.latest.Store(keys)
	return nil
}

// damage returns what is wrong with the files.
func (k *keyring) damage() error {
	if k == nil {
		return nil
	} else if unread := k.unread.Load(); unread != nil && *unread != nil {
		return *unread
	}
	return k.latest.Load().Damage
}

func (k *keyring) sum() uint64 {
	if k == nil {
		return 0
	}
	return k.first.Sum()
}

func (k *keyring) own(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
	return &k.latest.Load().Certificate, nil
}

func (k *keyring) toClients() *tls.Config {
	if k == nil {
		return nil
	}
	return config.ClientPortTLS(k.first.Authority, func() *tls.Certificate { return &k.latest.Load().Certificate })
}

// toItself is for the probes. It goes by the first certificate's host, so a renewal that drops that costs a restart.
func (k *keyring) toItself() *tls.Config {
	if k == nil {
		return nil
	}
	return &tls.Config{RootCAs: k.first.Authority, ServerName: config.HostsOf(k.first.Certificate.Leaf)[0], GetClientCertificate: k.own}
}

func (k *keyring) toGateways() *tls.Config {
	if k == nil {
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: k.first.Authority, GetClientCertificate: k.own}
}

// toReplicas accepts no other gateway, and no replica that is known to be revoked.
func (k *keyring) toReplicas(control *access.Controller) *tls.Config {
	if k == nil {
		return nil
	}
	verify := func(state tls.ConnectionState) error {
		shown := rights.Of(state.PeerCertificates[0])
		if seat := config.SeatNamed(shown.Name); seat < 0 || len(shown.For) > 0 {
			return fmt.Errorf("it is %s, and not a replica", shown.Name)
		} else if control.Revocations().Proves(&rights.Identity{Name: config.PeerName(seat), Generation: shown.Generation}) {
			return fmt.Errorf("its certificate as %s has been revoked", shown.Name)
		}
		return nil
	}
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: k.first.Authority, GetClientCertificate: k.own, VerifyConnection: verify}
}
