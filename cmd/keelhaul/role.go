package main

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config/rights"
)

func roleCommand() *cobra.Command {
	r, root := authorityCommand(&cobra.Command{
		Use:   "role",
		Short: "Give rights to clients by a pattern of their names",
		Long: `A client has the rights of every role that matches its name, if its certificate is from a
trusted outside authority, or from "keelhaul cert sign" with no rights of its own. A change
needs no restart. A client that loses a right is disconnected, and may connect again.`,
	})
	var role rights.Role
	var replace bool
	add := r.command(&cobra.Command{
		Use: "add NAME --match PATTERN", Args: cobra.ExactArgs(1),
		Short:   "Add a role; in its prefixes, {name} stands for the client's name",
		Example: "  keelhaul role add feeder --dir north --match 'rtu-*' --write 'feeder/{name}/' --read setpoints/",
	}, func() error {
		role.Name, role.Grant = r.args[0], r.grant()
		return r.addRole(role, replace)
	})
	add.Flags().StringVar(&role.Match, "match", "", "a pattern for the whole common name (CN), with *, ? and [0-9] as in a shell")
	add.Flags().StringSliceVar(&role.Authorities, "authority", []string{rights.Own, rights.Outside}, "the authorities whose clients may have the role")
	add.Flags().BoolVar(&replace, "replace", false, "replace the role of this name")
	_ = add.MarkFlagRequired("match") // it exists
	add.MarkFlagsOneRequired(r.addRightsFlags(add, false)...)
	list := r.command(&cobra.Command{Use: "list", Args: cobra.NoArgs, Short: "List the roles"}, r.listRoles)
	list.Flags().BoolVar(&r.asJSON, "json", false, "print JSON")
	root.AddCommand(add, list, r.command(&cobra.Command{Use: "remove NAME", Args: cobra.ExactArgs(1), Short: "Remove a role"}, r.removeRole))
	return root
}

var patternText = regexp.MustCompile(`^[\w.*?\[\]^-]+$`)

func checkRole(role rights.Role) error {
	for _, name := range append([]string{role.Name}, role.Authorities...) {
		if err := rights.CheckName(name); err != nil {
			return err
		}
	}
	if len(role.Authorities) == 0 {
		return fmt.Errorf("--authority is empty, so nobody would have the role %s", role.Name)
	}
	if _, err := path.Match(role.Match, ""); err != nil || !patternText.MatchString(role.Match) {
		return fmt.Errorf("%q is no pattern of names: use letters, digits, dots, dashes and underscores, with *, ?, [0-9] and [^0-9]", role.Match)
	}
	for _, prefix := range slices.Concat(role.Read, role.Write) {
		if !utf8.ValidString(prefix) {
			return fmt.Errorf("a role's prefix must be UTF-8, and %q is not", prefix)
		}
	}
	return role.Check()
}

func describeRole(role rights.Role) string {
	return fmt.Sprintf("By the role %s, %s of %s may %s.\n", role.Name, role.Match, strings.Join(role.Authorities, " or "), describeRights(false, role.Grant))
}

// switchedOff returns a switch for each role with a name.
func switchedOff(roles []rights.Role, name string) map[string]bool {
	switches := map[string]bool{}
	for _, role := range roles {
		if role.Name == name {
			switches[role.Line()] = false
		}
	}
	return switches
}

func (r *certRun) addRole(role rights.Role, replace bool) error {
	if err := checkRole(role); err != nil {
		return err
	}
	return r.changePolicy(replace, func(list *rights.Revocations) (map[string]bool, string, error) {
		switches := switchedOff(list.Policy(true).Roles, role.Name)
		if switches[role.Line()] = true; len(switches) > 1 && !replace {
			return nil, "", fmt.Errorf("there is another role named %s; add --replace to replace it", role.Name)
		}
		return switches, describeRole(role), nil
	})
}

func (r *certRun) removeRole() error {
	return r.changePolicy(true, func(list *rights.Revocations) (map[string]bool, string, error) {
		// One that is off here may still be on in the group.
		switches := switchedOff(slices.Concat(list.Policy(true).Roles, list.Policy(false).Roles), r.args[0])
		if len(switches) == 0 {
			return nil, "", fmt.Errorf("there is no role named %q", r.args[0])
		}
		return switches, "Removed. ", nil
	})
}

func (r *certRun) listRoles() error {
	policy, err := r.policy()
	if err != nil {
		return err
	}
	if r.asJSON {
		return printList(r.out, policy.Roles)
	}
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "ROLE\tMATCH\tAUTHORITIES\tMAY")
	for _, role := range policy.Roles {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", role.Name, role.Match, strings.Join(role.Authorities, ","), describeRights(false, role.Grant))
	}
	return table.Flush()
}
