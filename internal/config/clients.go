package config

import (
	"bytes"
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/userfile"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// A smaller group may have clients by the names of the later seats.
var replicaName = regexp.MustCompile(`^[rR][1-9]$`)

// maxRightsBytes keeps a certificate well within what a replica reads of a handshake.
const maxRightsBytes = 16 << 10

// ErrUnknownClient means that no certificate was ever issued for a name.
var ErrUnknownClient = errors.New("no certificate has been issued for that name")

func (a *Authority) records() string { return filepath.Join(a.dir, "authority", "issued") }

func (a *Authority) record(name string) string { return filepath.Join(a.records(), name+".crt") }

// Client returns the identity in a client's latest certificate.
func (a *Authority) Client(name string) (rights.Identity, error) {
	all, err := a.Issued(name)
	if err != nil {
		return rights.Identity{}, err
	}
	return rights.Of(all[0]), nil
}

// Issued returns the certificates that this directory has on record for a client, the latest first.
func (a *Authority) Issued(name string) ([]*x509.Certificate, error) {
	if err := rights.CheckName(name); err != nil {
		return nil, err
	}
	_, err := os.Stat(filepath.Join(a.Keys(strings.ToLower(name)), hashKeyFile))
	if err == nil || a.Seat(strings.ToLower(name)) >= 0 || replicaName.MatchString(name) {
		return nil, fmt.Errorf("%q cannot be a client's name, since it is a replica's", name)
	}
	text, err := os.ReadFile(a.record(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", name, ErrUnknownClient)
	}
	all, failure := ParseCertificates(text)
	if err = cmp.Or(err, failure); err != nil {
		return nil, fmt.Errorf("%s: %w", a.record(name), err)
	}
	return all, nil
}

func (a *Authority) recordedNames() (names []string, _ error) {
	entries, err := os.ReadDir(a.records())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if name, found := strings.CutSuffix(entry.Name(), ".crt"); found {
			names = append(names, name)
		}
	}
	return names, nil
}

// Clients describes the certificates on record for each client, in order of their names.
func (a *Authority) Clients(list *rights.Revocations, now time.Time) ([][]rights.Listing, error) {
	names, err := a.recordedNames()
	if err != nil {
		return nil, err
	}
	clients := make([][]rights.Listing, len(names))
	return clients, sideBySide(len(names), func(i int) error {
		issued, err := a.Issued(names[i])
		for _, certificate := range issued {
			clients[i] = append(clients[i], list.Describe(rights.OwnCredential(certificate), now))
		}
		return err
	})
}

// LearnRecords adds the certificates that the directory of an earlier site has on record.
// What this directory has issued itself stays its latest, since it has the key of that.
func (a *Authority) LearnRecords(old *Authority) error {
	unlock, err := a.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	if err := a.learnReserves(old); err != nil {
		return err
	}
	names, err := old.recordedNames()
	if err != nil || len(names) == 0 {
		return err
	}
	err = sideBySide(len(names), func(i int) error {
		theirs, err := old.Issued(names[i])
		own, failure := a.Issued(names[i])
		if err != nil || failure != nil && !errors.Is(failure, ErrUnknownClient) {
			return cmp.Or(err, failure)
		}
		had := len(own)
		all := append(slices.DeleteFunc(own, func(c *x509.Certificate) bool { return slices.ContainsFunc(theirs, c.Equal) }), theirs...)
		if len(all) == had {
			return nil
		}
		var text []byte
		for _, certificate := range all {
			text = append(text, issued{certificate: certificate}.certificatePEM()...)
		}
		var w writer
		w.write(a.record(names[i]), text, 0o644)
		return w.err
	})
	return cmp.Or(err, syncPath(a.records()), syncPath(filepath.Dir(a.records())))
}

// sideBySide runs enough jobs at once for the file system to combine their syncs.
func sideBySide(jobs int, do func(i int) error) error {
	var running errgroup.Group
	running.SetLimit(64)
	for i := range jobs {
		running.Go(func() error { return do(i) })
	}
	return running.Wait()
}

// Issue gives a client a new key, and a certificate of a later generation. Its
// earlier ones stay good until they are revoked. A gateway needs the hosts at which it serves.
func (a *Authority) Issue(id rights.Identity, hosts ...string) (rights.Identity, error) {
	revoked, err := a.Revocations()
	if err != nil {
		return id, err
	}
	template, err := a.nextTemplate(&id, revoked)
	if err == nil && len(id.For) > 0 {
		err = serveAt(template, hosts)
	}
	if err != nil {
		return id, err
	}
	made, err := issue(a.self, template)
	if err != nil {
		return id, err
	}
	var w writer
	if a.addRecord(&w, made); w.sync() == nil {
		w.write(filepath.Join(a.Keys(id.Name), "ca.crt"), a.self.certificatePEM(), 0o644)
		w.save(filepath.Join(a.Keys(id.Name), "client"), made)
	}
	if len(id.For) > 0 && w.err == nil {
		w.write(filepath.Join(a.Keys(id.Name), SpareFile), (&spare{Keys: readGatewayKeys(a.Keys(id.Name))}).encode(), 0o600)
	}
	return id, w.sync()
}

// nextTemplate gives an identity its name's next generation.
func (a *Authority) nextTemplate(id *rights.Identity, revoked *rights.Revocations) (*x509.Certificate, error) {
	latest, err := a.Client(id.Name)
	if err != nil && !errors.Is(err, ErrUnknownClient) {
		return nil, err
	}
	id.Generation = revoked.Next(&rights.Identity{Name: id.Name, Generation: latest.Generation}, time.Now())
	if len(id.URI().String()) > maxRightsBytes {
		return nil, errors.New("that is too many prefixes for one certificate")
	}
	return clientTemplate(id), nil
}

// addRecord comes before a certificate is handed out, so that none gets out that is not listed.
func (a *Authority) addRecord(w *writer, made issued) {
	path := a.record(made.certificate.Subject.CommonName)
	earlier, _ := userfile.ReadText(path) // It has just been read, or is not there.
	w.write(path, append(made.certificatePEM(), earlier...), 0o644)
}

// CheckRequest refuses a request that is not to be signed. A device chooses the name in its request,
// so it gets one that another key has had only if the operator expects that.
func (a *Authority) CheckRequest(request *x509.CertificateRequest, revoked *rights.Revocations, newKeys bool) error {
	name := request.Subject.CommonName
	if name == "" {
		return errors.New("its subject has no common name (CN), which is to be the client's name")
	}
	issued, err := a.Issued(name)
	if err != nil && !errors.Is(err, ErrUnknownClient) {
		return err
	}
	if err := rights.CheckKey(request.PublicKey); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	if err := request.CheckSignature(); err != nil {
		return fmt.Errorf("%s: the request is not signed by its own key: %w", name, err)
	}
	for _, earlier := range issued {
		if !bytes.Equal(earlier.RawSubjectPublicKeyInfo, request.RawSubjectPublicKeyInfo) {
			continue
		}
		if _, err := revoked.IdentityOf(rights.OwnCredential(earlier)); err != nil {
			return fmt.Errorf("%s: the last certificate for this key has been revoked, so the device must make a new key", name)
		}
		return nil
	}
	if len(issued) > 0 && !newKeys {
		return fmt.Errorf("%s has had a certificate for another key; if this request is really its own, add --new-keys", name)
	} else if !newKeys && revoked.Revokes(&rights.Identity{Name: name}) {
		return fmt.Errorf("%s has been revoked in another copy of this directory; if this request is for a new key, add --new-keys", name)
	}
	return nil
}

// SignRequests signs requests that have passed CheckRequest and have different names. It takes only the name and
// the key from each. It writes NAME.crt and the authority's certificate to a directory.
func (a *Authority) SignRequests(requests []*x509.CertificateRequest, identity func(name string) rights.Identity, expires time.Time, out string) error {
	revoked, err := a.Revocations()
	if err = cmp.Or(err, os.MkdirAll(out, 0o755)); err != nil {
		return err
	}
	made := make([]issued, len(requests))
	err = sideBySide(len(requests), func(i int) error {
		template, err := a.nextTemplate(new(identity(requests[i].Subject.CommonName)), revoked)
		if err != nil {
			return err
		}
		template.NotBefore, template.NotAfter = time.Now(), expires
		if made[i].certificate, err = a.self.sign(template, requests[i].PublicKey); err != nil {
			return err
		}
		var w writer
		a.addRecord(&w, made[i])
		return w.err
	})
	if err = cmp.Or(err, syncPath(a.records()), syncPath(filepath.Dir(a.records()))); err != nil {
		return err
	}
	// These are not synced, since the same requests can be signed again.
	return cmp.Or(os.WriteFile(filepath.Join(out, "ca.crt"), a.self.certificatePEM(), 0o644), sideBySide(len(made), func(i int) error {
		return os.WriteFile(filepath.Join(out, requests[i].Subject.CommonName+".crt"), made[i].certificatePEM(), 0o644)
	}))
}
