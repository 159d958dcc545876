package config

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A gateway has one certificate, which it shows to the replicas as their client and to its own clients as their server.
// Its directory is a client's, with a spare copy.
var gatewayKeyNames = []string{"ca.crt", "client.crt", "client.key"}

// GatewayFiles names all of that directory.
func GatewayFiles() []string { return append(slices.Clone(gatewayKeyNames), SpareFile) }

// GatewayKeys are the contents of a gateway's keys directory.
type GatewayKeys struct {
	rights.Identity
	Certificate  tls.Certificate
	Authority    *x509.CertPool
	AuthorityKey *ecdsa.PublicKey
	// Damage is nil, or why the spare copy is used.
	Damage error
}

// LoadGatewayKeys reads a directory's files or, if they do not verify, its spare copy.
func LoadGatewayKeys(dir string) (*GatewayKeys, error) {
	keys, err := readGatewayKeys(dir).gateway()
	if err == nil {
		return keys, nil
	}
	err = fmt.Errorf("%s: %w", dir, err)
	if original := readSpare(filepath.Join(dir, SpareFile)); original != nil {
		if keys, failure := original.Keys.gateway(); failure == nil {
			keys.Damage = err
			return keys, nil
		}
	}
	return nil, err
}

func readGatewayKeys(dir string) keyFiles {
	files := keyFiles{}
	for _, name := range gatewayKeyNames {
		content, _ := readFile(filepath.Join(dir, name)) // verifying names what is missing
		files[name] = userfile.Lines(content)
	}
	return files
}

func (f keyFiles) gateway() (*GatewayKeys, error) {
	certificate, err := f.signedCertificate("client.crt")
	if err != nil {
		return nil, fmt.Errorf(`%w; a gateway needs the directory that "keelhaul cert issue --gateway-for" makes`, err)
	}
	keys := &GatewayKeys{Identity: rights.Of(certificate), Authority: x509.NewCertPool()}
	if len(keys.For) == 0 {
		return nil, fmt.Errorf(`client.crt is that of %s, which is no gateway; "keelhaul cert issue --gateway-for" makes one`, keys.Name)
	}
	authority, err := f.signedCertificate("ca.crt")
	if err != nil {
		return nil, err
	}
	keys.Authority.AddCert(authority)
	if keys.AuthorityKey, _ = authority.PublicKey.(*ecdsa.PublicKey); keys.AuthorityKey == nil {
		return nil, errors.New("ca.crt was not made by `keelhaul init`")
	}
	keys.Certificate, err = f.pair("client")
	return keys, err
}

// HostsOf returns the hosts that a certificate names.
func HostsOf(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// RenewedHosts returns the hosts for a certificate's successor. Clients may use any that it has, so one goes only if it is named.
func RenewedHosts(last *x509.Certificate, more, forget []string) ([]string, error) {
	hosts := HostsOf(last)
	for _, host := range forget {
		if !slices.Contains(hosts, host) {
			return nil, fmt.Errorf("the last certificate does not name %q, but %s", host, strings.Join(hosts, ", "))
		}
	}
	return append(slices.DeleteFunc(hosts, func(host string) bool { return slices.Contains(forget, host) }), more...), nil
}

// serveAt makes a client's certificate a server's too.
func serveAt(template *x509.Certificate, hosts []string) error {
	if len(hosts) == 0 {
		return errors.New("a gateway needs --host: the name or address by which its clients reach it")
	}
	for _, host := range hosts {
		// Replicas know each other by such names.
		if strings.ContainsAny(host, "*/ ") || strings.Contains(strings.ToLower(host), "keelhaul.invalid") || host == "" || strings.Contains(host, ":") && net.ParseIP(host) == nil {
			return fmt.Errorf("%q cannot be a gateway's host: give one name or address, without a port", host)
		}
	}
	addHosts(template, hosts)
	template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	return nil
}

// OptionsSpareFile lies among a gateway's keys, and has the file of its flags as that was made.
const OptionsSpareFile = "options." + SpareFile

// SpareOptions returns the content of such a copy.
func SpareOptions(content []byte) []byte { return (&spare{Config: content}).encode() }

// LoadGatewayOptions gives use the words of a gateway's file of flags. If that is damaged it gives it those of the spare copy, and says why.
// As for a replica, a change that keeps the length or cuts the end off is damage: see isEdit.
func LoadGatewayOptions(path, keys string, use func(words []string) error) (damage, _ error) {
	content, damage := readFile(path)
	good := readSpare(filepath.Join(keys, OptionsSpareFile))
	switch {
	case damage != nil:
	case !isText(userfile.Text(content)):
		damage = errors.New("it is not text")
	case good != nil && !bytes.Equal(content, good.Config) && (len(content) == len(good.Config) && !bytes.HasSuffix(content, []byte("\n\n")) || bytes.HasPrefix(good.Config, content)):
		damage = errors.New("it differs from the spare copy, but has kept its length or lost its end; if you changed it, add an empty line at its end to confirm that")
	default:
		if damage = use(wordsOfFlags(content)); damage == nil {
			return nil, nil
		}
	}
	if damage = fmt.Errorf("%s: %w", path, damage); good == nil {
		return nil, damage
	}
	return damage, use(wordsOfFlags(good.Config))
}
