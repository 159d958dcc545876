package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
)

type leaseJSON struct {
	client.Stamp
	Lease string      `json:"lease"`
	TTL   float64     `json:"ttl_seconds"`
	Keys  []entryJSON `json:"keys,omitempty"`
}

func leaseJSONOf(result client.Result) leaseJSON {
	object := leaseJSON{Stamp: result.Stamp, Lease: result.Lease.String(), TTL: result.TTL.Seconds()}
	for _, entry := range result.Entries {
		object.Keys = append(object.Keys, jsonOf(client.Entry{Key: entry.Key}, false))
	}
	return object
}

func leaseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "lease",
		Short: "Grant, renew, inspect and revoke leases",
		Long:  "A lease ends, and its keys with it, unless it is renewed within its time to live.",
		Example: `  lease=$(keelhaul lease grant 10s)
  keelhaul put --lease $lease online/controller-12 yes
  keelhaul lease keep $lease`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		connected(&cobra.Command{
			Use: "grant TTL", Short: "Make a lease, and print its id", Example: "  keelhaul lease grant 10s", Args: cobra.ExactArgs(1),
		}, grantLease),
		onLease("renew", "Restart a lease's time to live, once", renewLease),
		onLease("keep", "Renew a lease until Ctrl-C", keepLease),
		onLease("show", "Print what is left of a lease, and its keys", showLease),
		onLease("revoke", "End a lease, and delete its keys", revokeLease),
	)
	return command
}

func onLease(name, short string, action func(*run, client.LeaseID) error) *cobra.Command {
	return connected(&cobra.Command{
		Use: name + " LEASE", Short: short, Example: "  keelhaul lease " + name + " 694d77aa9e38260f", Args: cobra.ExactArgs(1),
	}, func(r *run) error {
		id, err := parseLease(r.args[0])
		if err != nil {
			return err
		}
		return action(r, id)
	})
}

func grantLease(r *run) error {
	text := r.args[0]
	if strings.Trim(text, "0123456789.") == "" {
		text += "s" // As etcdctl takes it.
	}
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 {
		return fmt.Errorf("%q is not a time to live, or is too long for one; try 10s or 5m", r.args[0])
	}
	result, err := r.Do(r.ctx, client.GrantLease(ttl))
	if err != nil {
		return err
	}
	return r.print(leaseJSONOf(result), "%v", result.Lease)
}

func renewLease(r *run, id client.LeaseID) error {
	_, err := r.renew(id)
	return err
}

func (r *run) renew(id client.LeaseID) (time.Duration, error) {
	result, err := r.Do(r.ctx, client.RenewLease(id))
	if err != nil {
		return 0, err
	}
	return result.TTL, r.print(leaseJSONOf(result), "renewed for %v", result.TTL)
}

// keepLease outlasts an outage, since only the group knows whether the lease did.
func keepLease(r *run, id client.LeaseID) error {
	ttl, err := r.renew(id)
	for err == nil || unanswered(err) && ttl > 0 {
		if err == nil {
			select {
			case <-time.After(ttl / 3):
			case <-r.ctx.Done():
			}
		}
		if r.interrupted() {
			return nil
		}
		if _, err = r.renew(id); unanswered(err) && !r.interrupted() {
			r.warn("not renewed, still trying: %v", advised{error: err})
		}
	}
	return err
}

func showLease(r *run, id client.LeaseID) error {
	result, err := r.Do(r.ctx, client.InspectLease(id))
	if err != nil {
		return err
	}
	lines := []string{result.TTL.String() + " left"}
	for _, entry := range result.Entries {
		lines = append(lines, show(entry.Key))
	}
	return r.print(leaseJSONOf(result), "%s", strings.Join(lines, "\n"))
}

func revokeLease(r *run, id client.LeaseID) error {
	result, err := r.Do(r.ctx, client.RevokeLease(id))
	if err != nil {
		return err
	}
	return r.print(result.Stamp, "OK (%v)", result.Stamp)
}

func unanswered(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrCertificate)
}
