package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server"
)

// listing has the flags of "cert list".
type listing struct {
	*certRun
	connected bool
	expiring  time.Duration
}

func (r *certRun) listCommand() *cobra.Command {
	l := &listing{certRun: r}
	command := &cobra.Command{
		Use: "list", Args: cobra.NoArgs,
		Short: "List the clients, their certificates and their rights",
		Long: `List what this directory has issued and signed, with a row for each name, or in JSON an
object for each certificate. With --connected, list the certificates that the replicas and their
gateways see in use, which include those of outside authorities.`,
		Example: "  keelhaul cert list --dir north --expiring 720h --json",
	}
	command.Flags().BoolVar(&r.asJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&l.connected, "connected", false, "ask the replicas for the certificates of their connections")
	command.Flags().DurationVar(&l.expiring, "expiring", 0, "only the names that are not revoked, and will have no good certificate after this long")
	return r.command(command, func() error { return l.run(command.Flags().Changed("expiring")) })
}

// run prints what it can find, even if some file or replica fails it.
func (l *listing) run(onlyExpiring bool) error {
	clients, err := l.clients()
	clients = slices.DeleteFunc(clients, func(certificates []rights.Listing) bool {
		if len(certificates) == 0 {
			return true
		}
		last := lastToExpire(certificates)
		return onlyExpiring && (last.State == rights.Revoked || time.Until(last.Expires) > l.expiring)
	})
	if l.asJSON {
		return errors.Join(err, printList(l.out, slices.Concat(clients...)))
	}
	table := tabwriter.NewWriter(l.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tGOOD CERTIFICATES\tTHE LATEST MAY\tITS SERIAL\tTHE LAST EXPIRES")
	for _, certificates := range clients {
		latest, last := certificates[0], lastToExpire(certificates)
		good := string(last.State)
		if last.State == rights.Good {
			good = fmt.Sprint(len(slices.DeleteFunc(certificates, func(c rights.Listing) bool { return c.State != rights.Good })))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", latest.Name, good, describeRights(latest.All, latest.Grant)+describeNames(latest.For), latest.Serial, describeExpiry(last.Expires))
	}
	return errors.Join(err, table.Flush())
}

// lastToExpire returns one that is revoked only if all are.
func lastToExpire(certificates []rights.Listing) rights.Listing {
	last := certificates[0]
	for _, c := range certificates {
		if c.State != rights.Revoked && (last.State == rights.Revoked || c.Expires.After(last.Expires)) {
			last = c
		}
	}
	return last
}

func (l *listing) clients() (clients [][]rights.Listing, _ error) {
	if !l.connected {
		list, err := l.Revocations()
		if err != nil {
			return nil, err
		}
		return l.Clients(list, time.Now())
	}
	if !l.Group.ClientsNeedTLS() {
		return nil, errPlainText
	}
	answers, failures := make([][]rights.Listing, protocol.MaxSeats), make([]error, protocol.MaxSeats)
	l.eachSeat(func(seat int) {
		var silent []string
		if err := l.ask(seat, &answers[seat], &silent); err != nil {
			failures[seat] = fmt.Errorf("the clients of %v are left out: %w", protocol.Seat(seat), err)
		} else if len(silent) > 0 {
			failures[seat] = fmt.Errorf("the clients of %s are left out: %v has had no answer", strings.Join(silent, ", "), protocol.Seat(seat))
		}
	})
	all := slices.Concat(answers...)
	slices.SortFunc(all, func(a, b rights.Listing) int {
		return cmp.Or(b.Expires.Compare(a.Expires), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Issuer, b.Issuer))
	})
	byName := map[string][]rights.Listing{}
	for _, c := range slices.CompactFunc(all, func(a, b rights.Listing) bool {
		return a.Name == b.Name && a.Serial == b.Serial && a.Issuer == b.Issuer
	}) {
		if !strings.Contains(c.Name, " ") { // as the names of the authority and the replicas do
			byName[c.Name] = append(byName[c.Name], c)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		clients = append(clients, byName[name])
	}
	return clients, errors.Join(failures...)
}

func (l *listing) ask(seat int, answer *[]rights.Listing, silent *[]string) error {
	replica, _ := l.Group.Manifest().Member(protocol.Seat(seat))
	ctx, cancel := context.WithTimeout(l.ctx, replicasTimeout)
	defer cancel()
	return l.Post(ctx, replica, server.CertificatesPath, nil, func(reply io.Reader) error {
		in := json.NewDecoder(reply)
		if err := in.Decode(answer); err != nil || !in.More() {
			return err
		}
		return in.Decode(silent)
	})
}

// printList prints an array, also if it is empty.
func printList[T any](out io.Writer, list []T) error {
	return json.NewEncoder(out).Encode(append([]T{}, list...))
}

func neverExpires(expires time.Time) bool { return expires.UTC().Year() == 9999 }

func describeExpiry(expires time.Time) string {
	if neverExpires(expires) {
		return "never"
	}
	return expires.UTC().Format(time.RFC3339)
}

func describeRights(all bool, grant rights.Grant) string {
	if all {
		return "do anything"
	}
	var parts []string
	for _, prefix := range grant.Write {
		parts = append(parts, "write "+describePrefix(prefix))
	}
	for _, prefix := range grant.Read {
		parts = append(parts, "read "+describePrefix(prefix))
	}
	return cmp.Or(strings.Join(parts, ", "), "do nothing")
}

// describeNames follows a gateway's rights.
func describeNames(beginnings []string) string {
	switch {
	case len(beginnings) == 0:
		return ""
	case slices.Contains(beginnings, ""):
		return ", as a gateway for every client"
	}
	return ", as a gateway for " + strings.Join(beginnings, "*, ") + "*"
}

func describePrefix(prefix string) string {
	if prefix == "" {
		return "every key"
	}
	return strconv.Quote(prefix)
}
