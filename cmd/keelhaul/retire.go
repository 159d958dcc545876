package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server"
)

type retireFlags struct {
	dir, successor string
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

It waits for replicas that are down, so leave it running until the site returns.
It ends once so many have the order that the rest can never be a majority.
The order is also written to DIR/keys/rN/retired, which you may copy by hand.`,
		Example: "  keelhaul retire --dir north --for south",
		Args:    cobra.NoArgs,
		RunE:    flags.run,
	}
	command.Flags().StringVar(&flags.dir, "dir", "", "the old site's directory, with its authority")
	command.Flags().StringVar(&flags.successor, "for", "", "the directory of its reserve, as a check that the two are not mixed up")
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
	if err := learnMembers(command.Context(), authority); err != nil {
		return err
	}
	order, err := authority.Retire()
	if err != nil {
		return err
	}
	ctx, out := command.Context(), command.OutOrStdout()
	if f.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, f.timeout)
		defer cancel()
	}
	fmt.Fprintf(out, "The order is signed. Waiting for the replicas of %s to take it.\n", f.dir)
	members := authority.Group.Manifest().Membership()
	left := members.Seats() &^ deliverRetirement(ctx, authority, order, out)
	if members.IsMajority(left) {
		return fmt.Errorf("the site may still serve, since the order has not reached %s; run this again, or copy keys/rN/%s to their machines", strings.Join(left.Names(), " "), config.RetiredFile)
	}
	if fmt.Fprintln(out, "The site is retired."); left != 0 {
		fmt.Fprintf(out, "Without the order, but too few to serve: %s.\n", strings.Join(left.Names(), " "))
	}
	return nil
}

// deliverRetirement returns the seats that have the order, once the rest are no majority or ctx ends.
func deliverRetirement(ctx context.Context, authority *config.Authority, order []byte, out io.Writer) (retired protocol.Seats) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	members := authority.Group.Manifest().Membership()
	var mutex sync.Mutex
	var telling sync.WaitGroup
	for _, member := range authority.Group.Members() {
		telling.Go(func() {
			for told := false; ; told = true {
				err := offerRetirement(ctx, authority, member, order)
				if err == nil {
					break
				}
				if !told && ctx.Err() == nil {
					mutex.Lock()
					fmt.Fprintf(out, "%s does not take it yet: %v\n", member.Seat, err)
					mutex.Unlock()
				}
				select {
				case <-ctx.Done():
					return
				case <-time.After(100 * time.Millisecond):
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			fmt.Fprintf(out, "%s has it.\n", member.Seat)
			if retired = retired.With(member.Seat); !members.IsMajority(members.Seats() &^ retired) {
				time.AfterFunc(2*server.RetiresWithin, stop) // The others may be about to answer.
			}
		})
	}
	telling.Wait()
	return retired
}

// offerRetirement returns nil if a replica has the order. One that had it already answers only on its HTTP port.
func offerRetirement(ctx context.Context, authority *config.Authority, member manifest.Member, order []byte) error {
	brief, cancel := context.WithTimeout(ctx, briefTimeout)
	defer cancel()
	err := authority.Post(brief, member, server.RetirePath, order, func(io.Reader) error { return nil })
	if err == nil {
		time.Sleep(server.RetiresWithin)
		return nil
	}
	var v view
	group := authority.Group
	if v.fetch(ctx, group.AddressesOf(member).HTTP) == nil && v.State == server.StateRetired &&
		v.Name == member.Seat.String() && v.Group == group.GroupName() && v.Succession == group.Succession {
		return nil
	}
	return err
}
