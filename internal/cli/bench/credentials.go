package bench

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"

	"github.com/keelhaul/keelhaul/client"
	group "github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// credentials give each connection its TLS configuration, which is nil for plain text.
type credentials struct {
	// shared is for all that no controller does itself. With no authority, it is everybody's.
	shared    *tls.Config
	authority *group.Authority
	allRights bool
	// run keeps these names apart from those of any other process.
	run uint32
}

func (o *options) credentials() (k credentials, err error) {
	k = credentials{allRights: o.allRights, run: rand.Uint32()}
	switch {
	case o.authority != "":
		if k.authority, err = group.OpenAuthority(o.authority); err != nil {
			return k, fmt.Errorf("--authority is the directory that `keelhaul init` made: %w", err)
		}
		k.shared, err = k.authority.TLSAs(fmt.Sprintf("bench %08x", k.run))
	case o.caCert != "" || o.cert != "":
		k.shared, err = client.LoadTLS(o.caCert, o.cert, o.key)
	}
	return k, err
}

// of returns a certificate in a name of its own, with only some rights, if there is an authority to sign it.
func (k credentials) of(number int, own rights.Identity) (*tls.Config, error) {
	if k.authority == nil {
		return k.shared, nil
	}
	if k.allRights {
		own = rights.Identity{All: true}
	}
	secure, err := k.authority.TLSWith(fmt.Sprintf("%08x-%d", k.run, number), own)
	if err == nil {
		secure.RootCAs = k.shared.RootCAs
	}
	return secure, err
}

const ownRights = "own rights"

// rights says in a report what the controllers may do.
func (k credentials) rights() string {
	switch {
	case k.shared == nil:
		return "plain text"
	case k.authority == nil:
		return "one certificate"
	case k.allRights:
		return "all rights"
	}
	return ownRights
}
