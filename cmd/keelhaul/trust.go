package main

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/rights"
)

// Each handshake names all the roots, and tries all the roles.
const maxRoots, maxRoles = 32, 256

func trustCommand() *cobra.Command {
	r, root := authorityCommand(&cobra.Command{
		Use:   "trust",
		Short: "Serve the clients of an outside certificate authority",
		Long: `A client of a trusted authority is served if a role matches its common name (CN), and
has only its roles' rights; see "keelhaul role". The group knows it as NAME@AUTHORITY, such as
rtu-7@outside. It checks the replicas by the group's own ca.crt.`,
	})
	var authority string
	add := r.command(&cobra.Command{
		Use: "add FILE...", Args: cobra.MinimumNArgs(1),
		Short: "Trust the authorities' certificates in some files",
		Long: `Trust each root and each intermediate in the files. Clients must send any intermediates
that lie below those. To replace a root, add the new one under the same --authority, so that
clients keep their names and leases, and remove the old one later.`,
		Example: "  keelhaul trust add corp-root.pem --dir north",
	}, func() error { return r.addTrust(authority) })
	add.Flags().StringVar(&authority, "authority", rights.Outside, "the name by which roles know this authority")
	list := r.command(&cobra.Command{Use: "list", Args: cobra.NoArgs, Short: "List the trusted certificates"}, r.listTrust)
	list.Flags().BoolVar(&r.asJSON, "json", false, "print JSON")
	root.AddCommand(add, list, r.command(&cobra.Command{
		Use: "remove FINGERPRINT", Args: cobra.ExactArgs(1),
		Short: "Stop trusting a certificate, and end its clients' connections",
	}, r.removeTrust))
	return root
}

// fingerprintOf is the start of a certificate's SHA-256.
func fingerprintOf(certificate *x509.Certificate) string {
	return fmt.Sprintf("%.8X", sha256.Sum256(certificate.Raw))
}

func (r *certRun) addTrust(authority string) error {
	if err := rights.CheckName(authority); err != nil {
		return fmt.Errorf("--authority: %w", err)
	} else if authority == rights.Own {
		return fmt.Errorf("--authority: %q stands for the group's own", authority)
	}
	switches, added := map[string]bool{}, ""
	var given []*x509.Certificate
	err := eachIn(r, r.args, ".crt", config.ParseCertificates, func(_ string, c *x509.Certificate) error {
		switch {
		case !c.IsCA || c.KeyUsage != 0 && c.KeyUsage&x509.KeyUsageCertSign == 0:
			return fmt.Errorf("%q is not an authority's certificate: it lacks CA:TRUE, or the usage keyCertSign", c.Subject)
		case bytes.Equal(c.RawSubjectPublicKeyInfo, r.Certificate().RawSubjectPublicKeyInfo):
			return fmt.Errorf("%q is the group's own authority", c.Subject)
		case time.Now().After(c.NotAfter):
			return fmt.Errorf("%q expired at %s", c.Subject, describeExpiry(c.NotAfter))
		}
		switches[rights.NewRoot(authority, c).Line], given = true, append(given, c)
		added += fmt.Sprintf("Trusted as %s until %s: %s %q\n", authority, describeExpiry(c.NotAfter), fingerprintOf(c), c.Subject)
		return nil
	})
	if err != nil {
		return err
	}
	return r.changePolicy(false, func(list *rights.Revocations) (map[string]bool, string, error) {
		policy := list.Policy(true)
		for _, root := range policy.Roots {
			if root.Authority != authority && slices.ContainsFunc(given, root.SignsAs) {
				return nil, "", fmt.Errorf("%q is trusted as %s already", root.Subject, root.Authority)
			}
		}
		roles := slices.DeleteFunc(policy.Roles, func(role rights.Role) bool { return !slices.Contains(role.Authorities, authority) })
		for _, role := range roles {
			added += describeRole(role)
		}
		if len(roles) == 0 {
			added += "Its clients are refused until \"keelhaul role add\" gives them rights.\n"
		}
		return switches, added, nil
	})
}

func (r *certRun) removeTrust() error {
	wanted := strings.ToUpper(strings.ReplaceAll(r.args[0], ":", ""))
	return r.changePolicy(true, func(list *rights.Revocations) (switches map[string]bool, removed string, err error) {
		switches = map[string]bool{}
		for _, root := range slices.Concat(list.Policy(true).Roots, list.Policy(false).Roots) {
			if strings.HasPrefix(wanted, fingerprintOf(root.Certificate)) {
				switches[root.Line], removed = false, fmt.Sprintf("%q is not trusted.\n", root.Subject)
				for _, other := range list.Policy(true).Roots {
					if !other.Equal(root.Certificate) && other.CheckSignatureFrom(root.Certificate) == nil {
						removed += fmt.Sprintf("But %s %q, which it signed, is trusted by itself.\n", fingerprintOf(other.Certificate), other.Subject)
					}
				}
			}
		}
		if removed == "" {
			err = fmt.Errorf(`%q is none of the fingerprints in "keelhaul trust list"`, r.args[0])
		}
		return switches, removed, err
	})
}

func (r *certRun) listTrust() error {
	policy, err := r.policy()
	if err != nil {
		return err
	}
	type row struct {
		Authority   string    `json:"authority"`
		Fingerprint string    `json:"fingerprint"`
		Expires     time.Time `json:"expires"`
		Subject     string    `json:"subject"`
	}
	var rows []row
	for _, root := range policy.Roots {
		rows = append(rows, row{root.Authority, fingerprintOf(root.Certificate), root.NotAfter, root.Subject.String()})
	}
	if r.asJSON {
		return printList(r.out, rows)
	}
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "AUTHORITY\tFINGERPRINT\tEXPIRES\tSUBJECT")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t%s\t%q\n", row.Authority, row.Fingerprint, describeExpiry(row.Expires), row.Subject)
	}
	return table.Flush()
}

// policy returns the roots and roles that the group obeys or, if it does not answer, this directory's.
func (r *certRun) policy() (rights.Policy, error) {
	if theirs := r.groupsList(briefTimeout); theirs != nil {
		return theirs.Policy(true), nil
	}
	own, err := r.Revocations()
	if err != nil {
		return rights.Policy{}, err
	}
	fmt.Fprintln(r.notes, "No replica answered, so this is what this directory knows.")
	return own.Policy(true), nil
}

// changePolicy sets the switches that choose returns, here and in the group, and then prints its report. A group is
// often given its roots and roles before its first start, so it must answer only a change that takes rights away.
func (r *certRun) changePolicy(narrows bool, choose func(*rights.Revocations) (switches map[string]bool, report string, err error)) error {
	if !r.Group.ClientsNeedTLS() {
		return errPlainText
	}
	list, theirs, err := r.learn(replicasTimeout)
	if err != nil {
		return err
	}
	switches, report, err := choose(list)
	if err != nil {
		return err
	}
	lines, adds := map[string]uint64{}, false
	for line, on := range switches {
		lines[line], adds = list.Switch(line, on, time.Now()), adds || on
	}
	if list, err = r.SignList(list.Below, lines); err != nil {
		return err
	}
	if policy := list.Policy(true); adds && (len(policy.Roots) > maxRoots || len(policy.Roles) > maxRoles) {
		return fmt.Errorf("a group trusts at most %d certificates, and has at most %d roles", maxRoots, maxRoles)
	} else if adds && !list.HasRoom() {
		return errors.New("the list of revocations, which also holds trust and roles, keeps its last room for thefts")
	}
	if list, err = r.Revoke(lines); err != nil {
		return err
	}
	switch obeying, err := r.store(list); {
	case err == nil && theirs == nil:
		return r.changePolicy(narrows, choose) // The group's list may outrank these lines.
	case err == nil:
		fmt.Fprint(r.out, report, r.describeObeying(obeying))
	case narrows || r.reached.Load():
		return fmt.Errorf("the change is signed, but the group has not stored it; run this again once the group serves:\n%w", err)
	default:
		fmt.Fprintf(r.out, "%sNo replica answered. The group gets this with its keys from %s; if it is installed already, run this again once it serves.\n", report, r.Keys("rN"))
	}
	return nil
}
