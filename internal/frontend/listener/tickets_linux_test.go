package listener

import (
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
)

func resumes(t *testing.T, address string, client *tls.Config) bool {
	conn := tls.Client(dialFrom(t, 2, address), client)
	defer conn.Close()
	_ = greeting(conn) // which reads the ticket, even of a client that is refused
	return conn.ConnectionState().DidResume
}

func TestOnlyTicketsOfTLS13OutliveARestartAndOnlyWithTheSameKey(t *testing.T) {
	for version, lasts := range map[uint16]bool{tls.VersionTLS12: false, tls.VersionTLS13: true} {
		authority := newIssuer()
		client := authority.client("rtu", false)
		client.MaxVersion, client.ClientSessionCache = version, tls.NewLRUClientSessionCache(1)
		first := serve(t, authority.port(t, access.Config{}))
		if resumes(t, first, client) || !resumes(t, first, client) {
			t.Error(tls.VersionName(version), "does not resume at all")
		}
		if resumes(t, serve(t, authority.port(t, access.Config{})), client) != lasts {
			t.Error(tls.VersionName(version), "is wrong after a restart")
		}
		renewed := *authority
		renewed.server = authority.pair("r1", func(c *x509.Certificate) { c.IPAddresses = authority.server.Leaf.IPAddresses })
		if resumes(t, serve(t, renewed.port(t, access.Config{})), client) {
			t.Error(tls.VersionName(version), "resumes under another key")
		}
	}
}

func TestAResumedSessionIsJudgedAgainAndThenGivesWayToANewCertificate(t *testing.T) {
	authority := newIssuer()
	list := must(rights.SignRevocations(map[string]uint64{"rtu": 2}, authority.Key.(*ecdsa.PrivateKey)))
	for want, control := range map[error]access.Config{
		rights.ErrRevoked: {Kept: func() [][]byte { return [][]byte{list.Signed} }, Keep: func([]byte) {}},
		rights.ErrExpired: {Now: func() time.Time { return time.Now().AddDate(1, 0, 0) }},
	} {
		client, refused := authority.client("rtu", false), make(chan error, 2)
		client.ClientSessionCache = tls.NewLRUClientSessionCache(1)
		resumes(t, serve(t, authority.port(t, access.Config{})), client)
		config := authority.port(t, control)
		config.Access.ReadKept()
		config.Refused = func(_ net.Addr, _ *x509.Certificate, why error) { refused <- why }
		address := serve(t, config)
		if !resumes(t, address, client) {
			t.Fatal("it did not resume")
		} else if why := <-refused; !errors.Is(why, want) {
			t.Error("it is refused as", why, "and not as", want)
		}
		if resumes(t, address, client) {
			t.Error("it goes on resuming:", want)
		}
	}
}
