package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// signing has the flags of "cert sign".
type signing struct {
	*certRun
	paths   []string
	ttl     time.Duration
	outDir  string
	newKeys bool
}

func (r *certRun) signCommand() *cobra.Command {
	s := &signing{certRun: r}
	command := r.command(&cobra.Command{
		Use:   "sign --csr PATH...",
		Short: "Sign requests that devices have made with their own keys",
		Long: `Sign certificate requests, so that no private key leaves its device. A request gives the
key, and the client's name as its common name (CN); the rest of it is ignored. If any request
is refused, none is signed. Sign the same request again to renew its certificate.

Without flags for rights, a certificate has those of the roles that match its name; see
"keelhaul role". In a prefix, {name} stands for the client's name.`,
		Example: "  keelhaul cert sign --dir north --csr requests/ --ttl 2160h\n  keelhaul cert sign --dir north --csr rtu-7.csr --write 'feeder/{name}/'",
	}, s.run)
	command.Flags().StringArrayVar(&s.paths, "csr", nil, "a file of requests, a directory of *.csr files, or - for standard input")
	command.Flags().DurationVar(&s.ttl, "ttl", 365*24*time.Hour, "how long the certificates are good")
	command.Flags().StringVar(&s.outDir, "out", "", "the directory for NAME.crt and ca.crt (default DIR/signed)")
	command.Flags().BoolVar(&s.newKeys, "new-keys", false, "also sign for names that have had a certificate for another key")
	_ = command.MarkFlagRequired("csr") // it exists
	r.addRightsFlags(command, true)
	return command
}

func (s *signing) run() error {
	if s.ttl < time.Second {
		return errors.New("--ttl must be a second or more")
	}
	if err := s.grant().Check(); err != nil {
		return err
	}
	var requests []*x509.CertificateRequest
	var names, files []string
	err := eachIn(s.certRun, append(s.paths, s.args...), ".csr", config.ParseRequests, func(path string, request *x509.CertificateRequest) error {
		requests, names, files = append(requests, request), append(names, request.Subject.CommonName), append(files, path)
		return nil
	})
	if err != nil {
		return fmt.Errorf("nothing was signed:\n%w", err)
	}
	if s.wanted.All && len(requests) > 1 {
		return fmt.Errorf("--all is for one request, and these are %d", len(requests))
	}
	list, _, err := s.learnBeforeIssuing(names...)
	if err != nil {
		return err
	}
	if err := s.check(requests, files, list); err != nil {
		return fmt.Errorf("nothing was signed:\n%w", err)
	}
	expires, out := time.Now().Add(s.ttl), cmp.Or(s.outDir, filepath.Join(s.dir, "signed"))
	if err := s.SignRequests(requests, s.identity, expires, out); err != nil {
		return err
	}
	fmt.Fprintf(s.out, "Signed %d, good until %s. Give each device its NAME.crt and ca.crt from %s.\n", len(requests), describeExpiry(expires), out)
	s.reportRights(names, list)
	s.warnOfPlainText()
	return nil
}

func (s *signing) identity(name string) rights.Identity {
	id := rights.Identity{Name: name, All: s.wanted.All}
	s.grant().Give(&id, name)
	return id
}

func (s *signing) check(requests []*x509.CertificateRequest, files []string, list *rights.Revocations) error {
	var refusals faults
	// Some file systems ignore case.
	taken := map[string]string{"ca": "ca.crt"}
	for i, request := range requests {
		name := strings.ToLower(request.Subject.CommonName)
		err := s.CheckRequest(request, list, s.newKeys)
		if other, found := taken[name]; found && err == nil {
			err = fmt.Errorf("the name %s is taken by %q", request.Subject.CommonName, other)
		}
		taken[name] = files[i]
		refusals.add(files[i], err)
	}
	return refusals.err()
}

// reportRights counts the names by their roles, since each device has chosen its own name.
func (s *signing) reportRights(names []string, list *rights.Revocations) {
	if s.wanted.HasRights() {
		fmt.Fprintf(s.out, "Each may %s.\n", describeRights(s.wanted.All, s.grant()))
		return
	}
	holders := map[string][]string{}
	for _, name := range names {
		roles := strings.Join(list.RolesOf(rights.Own, name), ", ")
		holders[roles] = append(holders[roles], name)
	}
	for _, roles := range slices.Sorted(maps.Keys(holders)) {
		fmt.Fprintf(s.out, "Roles of %d, such as %s: %s.\n", len(holders[roles]), holders[roles][0], cmp.Or(roles, `none, and so no rights until "keelhaul role add"`))
	}
}
