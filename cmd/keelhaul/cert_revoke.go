package main

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// revoking has the flags of "cert revoke".
type revoking struct {
	*certRun
	serials, files []string
	issuer         string
	unrecorded     bool
	// onlyClients is set if some number cannot revoke an intermediate.
	onlyClients bool
	// report has a line for each thing that is revoked or left out.
	report map[string]bool
	// roleless has the names of outside authorities' clients that no role matches, which may be mistyped.
	roleless []string
	// orphans are the trusted intermediates that may descend from what a number revokes.
	orphans []rights.Root
}

func (r *revoking) note(format string, args ...any) { r.report[fmt.Sprintf(format, args...)] = true }

func (r *certRun) revokeCommand() *cobra.Command {
	v := &revoking{certRun: r, report: map[string]bool{}}
	command := r.command(&cobra.Command{
		Use:   "revoke NAME... | --serial HEX | --cert FILE",
		Short: "Withdraw clients' certificates, or a replica's",
		Long: `Add clients to the signed list of revocations, and give the list to the running
group, which ends their connections and watches. Their leases run out, but a named client's leases of
over a minute that hold no key are revoked. Their other keys stay. It is safe to run again until you
give that name a new certificate, which a further run would withdraw too.

A name stands for all its certificates so far. That of an outside authority's client, such as
rtu-7@outside, also stands for later ones, until "keelhaul cert readmit".

Each replica keeps the list on its disks. It is also written to DIR/keys/rN/revoked.
A replica that has that file remembers the revocation even if all disks are lost.

To shut out a stolen replica, revoke it, copy "revoked" and "spare" from DIR/keys/rN/ to each
other replica, and run "keelhaul cert confirm", which replaces the secret. Then "keelhaul cert renew" makes keys for its
replacement. See "A stolen replica" in docs/OPERATIONS.md.`,
		Example: "  keelhaul cert revoke feeder-7 --dir north\n  keelhaul cert revoke --serial 4F2A --dir north\n  keelhaul cert revoke r3 --dir north",
	}, v.run)
	command.Flags().BoolVar(&r.old, "old", false, "keep this directory's latest certificate, and withdraw all others")
	command.Flags().StringSliceVar(&v.serials, "serial", nil, "a certificate's serial number, in hexadecimal; may be repeated")
	command.Flags().StringVar(&v.issuer, "issuer", "", "the certificate of the authority that gave those numbers; needed for an intermediate's of up to 8 digits (default: any)")
	command.Flags().StringArrayVar(&v.files, "cert", nil, "a file of clients' certificates, a directory of *.crt files, or - for standard input")
	command.Flags().BoolVar(&v.unrecorded, "unrecorded", false, "also take names and numbers that this directory has not issued, or that no role matches")
	command.MarkFlagsMutuallyExclusive("old", "serial", "cert")
	return command
}

func (r *revoking) run() error {
	switch {
	case (len(r.args) == 0) == (len(r.serials)+len(r.files) == 0):
		return errors.New("give either names, or --serial or --cert before each number or file")
	case r.issuer != "" && len(r.serials) == 0:
		return errors.New("--issuer is for --serial")
	case len(r.args) == 1 && r.Seat(r.args[0]) >= 0:
		return r.revokeReplica(r.Seat(r.args[0]))
	}
	inFiles, err := r.linesOfFiles()
	if err != nil {
		return err
	}
	err = r.amend("Revoked. ", func(list *rights.Revocations, current bool) (map[string]uint64, error) {
		r.roleless = nil
		lines, err := r.linesOfSerials(list)
		if err != nil {
			return nil, err
		}
		for _, name := range r.args {
			more, err := r.linesOfName(list, name, current)
			if err != nil {
				return nil, err
			}
			maps.Copy(lines, more)
		}
		return rights.Union(lines, inFiles), nil
	})
	if err != nil {
		return err
	}
	for _, line := range slices.Sorted(maps.Keys(r.report)) {
		fmt.Fprintln(r.out, line)
	}
	if r.onlyClients {
		fmt.Fprintln(r.out, "A number this short revokes only clients' certificates. If it is an intermediate's, its devices are still served: run this again with --issuer.")
	}
	if len(r.args) == 0 {
		return r.reportOrphans()
	}
	if r.old {
		fmt.Fprintln(r.out, "The latest certificate stays good. If you have run --old for it before, so does any that another copy has issued since.")
		return nil
	}
	err = r.endLongLeases(r.args)
	if len(r.roleless) > 0 && !r.unrecorded {
		err = errors.Join(err, fmt.Errorf("but no role matches %s, so the device that you mean may still be served\n"+
			`Check the spelling and the case with "keelhaul cert list --connected". If they are right, add --unrecorded`, strings.Join(r.roleless, " or ")))
	}
	return err
}

// reportOrphans fails if --issuer names an authority that may lie above them.
func (r *revoking) reportOrphans() error {
	var text strings.Builder
	for _, root := range r.orphans {
		fmt.Fprintf(&text, "\n  keelhaul trust remove %s    # %q, which %q has issued", fingerprintOf(root.Certificate), root.Subject, root.Issuer)
	}
	const doubt = "if the number is that of an intermediate above one of these, the devices below that are still served. Then run:"
	switch {
	case len(r.orphans) == 0:
	case r.issuer != "" && !r.unrecorded:
		return fmt.Errorf("but %s%s\nIf it is not, add --unrecorded", doubt, &text)
	default:
		fmt.Fprintf(r.out, "But %s%s\n", doubt, &text)
	}
	return nil
}

// amend has the group store the lines that choose returns, and then records them. Choose is told whether the list has all that the group's has.
func (r *certRun) amend(done string, choose func(list *rights.Revocations, current bool) (map[string]uint64, error)) error {
	own, theirs, err := r.learn(replicasTimeout)
	if err != nil {
		return err
	}
	lines, err := choose(own, theirs != nil)
	if err != nil {
		return err
	}
	unfinished, err := r.Unfinished()
	if err != nil {
		return err
	}
	lines = rights.Union(lines, unfinished.LinesOf(r.args...))
	list, err := r.SignList(own.Below, lines)
	if err != nil {
		return err
	}
	if r.old && len(list.Below) > len(own.Below) && !list.HasRoom() {
		return errors.New("the old certificates stay good, since the list of revoked certificates keeps its last room for thefts; if one is stolen, revoke without --old and issue anew")
	}
	// Even if the group does not serve, each replica that this reaches obeys it.
	if err := r.SetUnfinished(rights.Union(unfinished.Below, list.LinesOf(r.args...)), own); err != nil {
		return err
	}
	obeying, err := r.store(list)
	if err != nil && !r.reached.Load() {
		err = errors.Join(err, r.SetUnfinished(unfinished.Below, own))
	}
	if err != nil {
		return fmt.Errorf("the group has not stored the list; run this again once the group serves:\n%w", err)
	}
	if theirs == nil {
		// Only the group's list tells in which era another copy of this directory issues.
		return r.amend(done, choose)
	}
	if own, err = r.Revoke(lines); err != nil {
		return err
	}
	fmt.Fprint(r.out, done, r.describeObeying(obeying))
	return r.SetUnfinished(unfinished.Below, own)
}

const unrecordedAdvice = "if it was signed by hand or in another copy of the directory, add --unrecorded"

func (r *revoking) linesOfName(list *rights.Revocations, name string, current bool) (map[string]uint64, error) {
	switch device, authority, outside := strings.Cut(name, "@"); {
	case r.old:
		r.note("Revoked the old certificates of %s.", name)
	case outside:
		if len(list.RolesOf(authority, device)) == 0 {
			r.roleless = append(r.roleless, name)
		}
		r.note("Revoked every certificate of %s, and later ones too.", name)
		return barred(list, name, true)
	default:
		r.note("Revoked every certificate of %s so far.", name)
	}
	issued, err := r.Issued(name)
	switch unknown := errors.Is(err, config.ErrUnknownClient); {
	case unknown && r.unrecorded:
		return r.withdraw(list, &rights.Identity{Name: name}, false, current)
	case unknown:
		return nil, fmt.Errorf("%w; %s. An outside authority's client is %s@%s", err, unrecordedAdvice, name, rights.Outside)
	case err != nil:
		return nil, err
	}
	return r.withdraw(list, new(rights.Of(issued[0])), len(issued) > 1, current)
}

// barred returns the lines that shut an outside authority's client out, or let it in again.
func barred(list *rights.Revocations, name string, on bool) (map[string]uint64, error) {
	device, authority, _ := strings.Cut(name, "@")
	if !list.Trusts(authority) {
		return nil, fmt.Errorf(`%q does not end with "@" and an authority of "keelhaul trust list"`, name)
	}
	return list.Bar(device, authority, on), rights.CheckName(device)
}

func (r *certRun) readmitCommand() *cobra.Command {
	return r.command(&cobra.Command{
		Use: "readmit NAME@AUTHORITY", Args: cobra.ExactArgs(1),
		Short: "Serve a revoked name of an outside authority again",
		Long: `Undo "keelhaul cert revoke NAME@AUTHORITY". Every certificate for that name is then
good again, so first revoke the stolen one by --serial or --cert.`,
	}, func() error {
		return r.amend("Readmitted. ", func(list *rights.Revocations, _ bool) (map[string]uint64, error) {
			return barred(list, r.args[0], false)
		})
	})
}

// linesOfFiles leaves out roots, and the authorities that signed another of the certificates. Any
// other authority's may be a device's too, and to revoke an intermediate by mistake cannot be undone.
func (r *revoking) linesOfFiles() (map[string]uint64, error) {
	lines, issuers := map[string]uint64{}, map[string]bool{}
	var authorities []*x509.Certificate
	for _, file := range r.files {
		hasClients := false
		err := eachIn(r.certRun, []string{file}, ".crt", config.ParseCertificates, func(_ string, c *x509.Certificate) error {
			switch issuers[string(c.RawIssuer)] = true; {
			case c.IsCA:
				authorities = append(authorities, c)
			case slices.Contains(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth) && c.CheckSignatureFrom(r.Certificate()) == nil:
				return errors.New("it may be a replica's; revoke it by name")
			default:
				lines[rights.SerialLine(c.RawIssuer, c.SerialNumber)], hasClients = 1, true
				r.note("Revoked %q, serial number %s.", c.Subject.CommonName, rights.SerialText(c.SerialNumber))
			}
			return nil
		})
		if err != nil {
			return nil, err
		} else if !hasClients {
			return nil, fmt.Errorf(`%q holds only authorities' certificates; use "keelhaul trust remove", or for an intermediate or a device with CA:TRUE --serial and --issuer`, file)
		}
	}
	for _, c := range authorities {
		if !issuers[string(c.RawSubject)] {
			return nil, fmt.Errorf("%q has CA:TRUE, so it may be a device or an intermediate; leave it out, and revoke it by --serial %s and --issuer if you mean to", c.Subject, rights.SerialText(c.SerialNumber))
		}
		r.note("Left out %q, which is an authority.", c.Subject)
	}
	return lines, nil
}

func (r *revoking) linesOfSerials(list *rights.Revocations) (map[string]uint64, error) {
	lines := map[string]uint64{}
	if len(r.serials) == 0 {
		return lines, nil
	}
	issuer, err := r.issuerSubject()
	if err != nil {
		return nil, err
	}
	// Without an outside authority, a number that is not on record is likely to be mistyped.
	roots, recorded := len(list.Policy(true).Roots), map[string]bool{}
	mustBeRecorded := roots == 0 && !r.unrecorded
	if mustBeRecorded {
		clients, err := r.Clients(list, time.Now())
		if err != nil {
			return nil, err
		}
		for _, c := range slices.Concat(clients...) {
			recorded[c.Serial] = true
		}
	}
	for _, text := range r.serials {
		serial, ok := new(big.Int).SetString(serialDigits.Replace(strings.ToLower(text)), 16)
		switch {
		case !ok || serial.Sign() < 0:
			return nil, fmt.Errorf("%q is not a serial number in hexadecimal", text)
		case mustBeRecorded && !recorded[rights.SerialText(serial)]:
			return nil, fmt.Errorf("no client's certificate has the serial number %s; %s", rights.SerialText(serial), unrecordedAdvice)
		case issuer == nil && roots > 1 && rights.MayRecur(serial):
			return nil, fmt.Errorf("several trusted authorities may have given the number %s; name one with --issuer, or give the certificate with --cert", rights.SerialText(serial))
		}
		lines[rights.SerialLine(issuer, serial)] = 1
		r.note("Revoked the serial number %s.", rights.SerialText(serial))
		if issuer != nil || !rights.MayRecur(serial) {
			r.orphans = list.Orphans(issuer)
		}
		r.onlyClients = r.onlyClients || issuer == nil && roots > 0 && rights.MayRecur(serial)
	}
	return lines, nil
}

// serialDigits drops what OpenSSL and Windows print around the digits.
var serialDigits = strings.NewReplacer("serial=", "", "0x", "", ":", "", " ", "")

func (r *revoking) issuerSubject() (subject []byte, err error) {
	if r.issuer == "" {
		return nil, nil
	}
	content, err := r.read(r.issuer)
	certificates, failure := config.ParseCertificates(content)
	if err = cmp.Or(err, failure); err == nil && (len(certificates) > 1 || !certificates[0].IsCA) {
		err = errors.New("it must hold one certificate, an authority's")
	}
	if err != nil {
		return nil, fmt.Errorf("--issuer %q: %w", r.issuer, err)
	}
	return certificates[0].RawSubject, nil
}

// withdraw returns the lines that revoke a name's certificates, or with --old all but its latest in this
// directory. It is told whether the list has all that the group's has.
func (r *certRun) withdraw(list *rights.Revocations, latest *rights.Identity, renewed, current bool) (map[string]uint64, error) {
	switch name := strings.TrimSuffix(latest.Name, rights.PeerSuffix); {
	case !r.old:
		return list.All(latest, current), nil
	case !renewed:
		return nil, fmt.Errorf("%s has not been renewed in this directory, so it has no old certificate", name)
	case list.Revokes(latest):
		return nil, fmt.Errorf("the latest certificate of %s in this directory has been revoked, so there is none to keep; make a new one first", name)
	}
	return rights.AllBut(latest), nil
}
