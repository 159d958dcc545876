package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/ask"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus"
	"github.com/keelhaul/keelhaul/internal/server"
)

type retireFlags struct {
	dir, successor string
	beforeTakeover bool
	timeout        time.Duration
}

func retireCommand() *cobra.Command {
	var flags retireFlags
	command := &cobra.Command{
		Use:   "retire --dir OLD --for RESERVE",
		Short: "Stop a site for good, once a reserve has its place",
		Long: `Sign an order that the group in --dir must never serve again, and give it to each of
its replicas. They keep their data, and close their client and peer ports. Clients
that still use them then move to the reserve. Nothing else ever retires a site.

Unless the reserve says on its HTTP ports that it has taken over, this asks first,
or needs --before-takeover.

It waits for replicas that are down, so leave it running until the site returns.
It ends once a majority of the site's present voters have confirmed the order.
The order is also written to DIR/keys/rN/retired, which you may copy by hand.
The reserve's directory gets the record of the certificates that the old one has issued.`,
		Example: "  keelhaul retire --dir north --for south",
		Args:    cobra.NoArgs,
		RunE:    flags.run,
	}
	command.Flags().StringVar(&flags.dir, "dir", "", "the old site's directory, with its authority")
	command.Flags().StringVar(&flags.successor, "for", "", "the directory of its reserve")
	command.Flags().BoolVar(&flags.beforeTakeover, "before-takeover", false, "stop the site even if the reserve is empty or does not answer, as in a planned move")
	command.Flags().DurationVar(&flags.timeout, "timeout", 0, "how long to wait for the old site (default: for ever)")
	cobra.CheckErr(command.MarkFlagRequired("dir"))
	cobra.CheckErr(command.MarkFlagRequired("for"))
	return command
}

func (f *retireFlags) run(command *cobra.Command, _ []string) error {
	authority, err := config.OpenAuthority(f.dir)
	if err != nil {
		return err
	}
	successor, err := config.LoadGroup(f.successor)
	if err != nil {
		return err
	}
	if !successor.Succeeds(authority.Group) {
		return fmt.Errorf("%s is no reserve for %s, so nothing was retired; --dir is the site that must stop, and --for the one that goes on", f.successor, f.dir)
	}
	if err := f.consent(command, successor); err != nil {
		return err
	}
	ctx, out := command.Context(), command.OutOrStdout()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	r := retirement{Authority: authority, successor: successor, out: out}
	if r.order, err = authority.Retire(); err != nil {
		return err
	}
	unrecorded := f.bequeath(command, authority)
	if unrecorded != nil {
		unrecorded = fmt.Errorf("%s may not know all that %s has issued and revoked: %w", f.successor, f.dir, unrecorded)
		fmt.Fprintln(command.ErrOrStderr(), unrecorded) // now too, since the wait may be long
	}
	fmt.Fprintf(out, "The order is signed. Waiting for the replicas of %s to take it.\n", f.dir)
	if err := r.deliver(ctx); err != nil {
		return err
	}
	left := strings.Join((r.voters() &^ r.seatsOf(r.retired)).Names(), " ")
	switch {
	case r.isDone():
	case r.isHopeless():
		return fmt.Errorf("the order cannot reach %s, since the reserve has their addresses. If those machines still exist, copy keys/rN/%s to them before they start", left, config.RetiredFile)
	default:
		return fmt.Errorf("the site may still serve, since the order has not reached %s; run this again, or copy keys/rN/%s to their machines", left, config.RetiredFile)
	}
	if fmt.Fprintln(out, "The site is retired."); left != "" {
		fmt.Fprintf(out, "Without the order, but too few to serve: %s.\n", left)
	}
	return unrecorded
}

// bequeath tells the reserve's directory, if that has the authority, what the old one has issued and the reserve has revoked.
func (f *retireFlags) bequeath(command *cobra.Command, old *config.Authority) error {
	heir, err := config.OpenAuthority(f.successor)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		err = heir.LearnRecords(old)
	}
	if err != nil || f.beforeTakeover {
		return err
	}
	return learnRevocations(command.Context(), command.OutOrStdout(), f.successor)
}

// consent returns nil if the reserve serves, or the operator means to stop the site all the same.
func (f *retireFlags) consent(command *cobra.Command, successor *config.Config) error {
	if f.beforeTakeover {
		return nil
	}
	doubt := awaitTakeover(command.Context(), successor)
	if doubt == nil {
		return nil
	}
	warning := fmt.Sprintf("The reserve in %s %v, so with %s stopped no site may serve.", f.successor, doubt, f.dir)
	if keyboard, screen := command.InOrStdin(), command.OutOrStdout(); ask.Possible(keyboard, screen) && ask.Yes(keyboard, screen, warning) {
		return nil
	}
	return fmt.Errorf("nothing was retired, since the reserve in %s %w\nRestore there first, or add --before-takeover", f.successor, doubt)
}

// awaitTakeover returns nil if a reserve has been filled, and otherwise what is known of it. Its replicas show a restore a little late.
func awaitTakeover(ctx context.Context, reserve *config.Config) error {
	for deadline := time.Now().Add(replicasTimeout); ; time.Sleep(offerEvery) {
		views := surveyGroup(ctx, reserve)
		switch {
		case slices.ContainsFunc(views, func(v view) bool { return v.State == string(consensus.StateServing) && !statusIn(v).Reserve }):
			return nil
		case ctx.Err() == nil && time.Now().Before(deadline):
		case slices.ContainsFunc(views, func(v view) bool { return statusIn(v).Reserve }):
			return errors.New("has no data yet")
		default:
			return errors.New("does not say on its HTTP ports that it serves")
		}
	}
}

// statusIn returns all that a replica has said, or nothing if it did not answer.
func statusIn(v view) (status server.Status) {
	_ = json.Unmarshal(v.whole, &status)
	return status
}
