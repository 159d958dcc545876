package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server/members"
)

// memberRun is one run of a subcommand of "member".
type memberRun struct {
	dir, host string
	basePort  int
	timeout   time.Duration

	change.Change
	authority *config.Authority
	ctx       context.Context
	out       io.Writer
}

func memberCommand() *cobra.Command {
	var r memberRun
	command := &cobra.Command{
		Use:   "member",
		Short: "List or change the group's members, while it serves",
		Long: `List or change the group's members, while it serves. Members are named r1 to r12, and
a name is free again once its member has been removed.

These commands need the directory that init made, and the members' client ports. A change
opens no epoch, and clients keep their certificates. If one is interrupted, run it again.
A step that the group has recorded cannot be taken back, so any later change completes it first.`,
	}
	command.PersistentFlags().StringVar(&r.dir, "dir", defaultDir, "the group's directory, with its authority")
	command.PersistentFlags().DurationVar(&r.timeout, "timeout", time.Hour, "how long to wait for the group, and for a new member")
	add := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a member",
		Long: `Add a member. This writes its configuration and credentials at once, and waits for you
to start it. It copies the state without a vote, and the command returns once it votes.`,
		Example: "  keelhaul member add r10 --host n10 --dir north",
		Args:    cobra.ExactArgs(1),
		RunE:    r.run(func(seats []protocol.Seat) error { return r.add(seats[0], nil) }),
	}
	replace := &cobra.Command{
		Use:     "replace OLD NEW",
		Short:   "Add a member, and then remove another",
		Example: "  keelhaul member replace r3 r10 --host n10 --dir north",
		Args:    cobra.ExactArgs(2),
		RunE:    r.run(func(seats []protocol.Seat) error { return r.add(seats[1], &seats[0]) }),
	}
	for _, adding := range []*cobra.Command{add, replace} {
		adding.Flags().StringVar(&r.host, "host", "", "the new member's host (default: that of the others, if they share one)")
		adding.Flags().IntVar(&r.basePort, "base-port", 0, "the port from which the new member's follow, as at init (default: the group's)")
	}
	command.AddCommand(add, replace, &cobra.Command{
		Use:   "remove NAME",
		Short: "Remove a member, which may be dead",
		Args:  cobra.ExactArgs(1),
		RunE:  r.run(func(seats []protocol.Seat) error { return r.reach(change.Goal{Remove: &seats[0]}) }),
	}, &cobra.Command{
		Use:   "evict NAME",
		Short: "Remove a stolen member, and replace the group's secret",
		Long: `Remove a stolen member, and replace the group's secret. The member may have been removed
before. This succeeds only once every other member refuses its credentials.`,
		Args: cobra.ExactArgs(1),
		RunE: r.run(func(seats []protocol.Seat) error { return r.reach(change.Goal{Remove: &seats[0], Evict: true}) }),
	}, &cobra.Command{
		Use:   "list",
		Short: "List the members, and bring this copy of the directory up to date",
		Args:  cobra.NoArgs,
		RunE:  r.run(func([]protocol.Seat) error { return r.list() }),
	})
	return command
}

// run asks the group for its latest manifest, and then calls a subcommand with the seats that were named.
func (r *memberRun) run(then func([]protocol.Seat) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, names []string) (err error) {
		if r.authority, err = config.OpenAuthority(r.dir); err != nil {
			return err
		}
		if r.Authority, r.Latest, err = r.authority.Manifests(); err != nil {
			return err
		}
		var seats []protocol.Seat
		for _, name := range names {
			seat := config.SeatNamed(name)
			if seat < 0 {
				return fmt.Errorf("%q is not one of the names r1 to r%d; the members are %s", name, protocol.MaxSeats, change.Names(r.Latest.Membership().Everyone()))
			}
			seats = append(seats, protocol.Seat(seat))
		}
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		ctx, cancel := context.WithTimeoutCause(ctx, r.timeout, fmt.Errorf("%v have passed", r.timeout))
		defer cancel()
		r.ctx, r.out = ctx, command.OutOrStdout()
		r.Group = &members.Group{Authority: r.authority, Context: ctx, Out: r.out}
		// The second step mends what an interrupted run has left in the directory.
		if err := errors.Join(r.Survey(), r.authority.Keep(r.Latest)); err != nil {
			return err
		}
		return then(seats)
	}
}

// learnMembers is for the other commands whose answer depends on who the members are.
func learnMembers(ctx context.Context, authority *config.Authority) error {
	return (&members.Group{Authority: authority, Context: ctx}).Learn()
}

func (r *memberRun) add(seat protocol.Seat, replaced *protocol.Seat) error {
	goal := change.Goal{Remove: replaced}
	if err := goal.CheckReplacement(r.Latest, seat); err != nil {
		return err
	}
	if err := learnRevocations(r.ctx, r.out, r.dir); err != nil {
		return err
	}
	member, err := r.authority.Newcomer(int(seat), r.host, r.basePort)
	if err != nil {
		return err
	}
	if !r.Answering.Has(seat) {
		fmt.Fprintf(r.out, "Start %v: on its own machine by `keelhaul bundle %[1]v --dir %s` and `keelhaul join`, or here by `keelhaul serve --config %s`.\n",
			seat, r.dir, config.Path(r.dir, int(seat)))
	}
	goal.Add = &member
	return r.reach(goal)
}

func (r *memberRun) reach(goal change.Goal) error {
	if err := r.Reach(goal); err != nil {
		return err
	}
	now := r.Latest.Membership()
	fmt.Fprintf(r.out, "The voters are %s.\n", change.Names(now.Seats()))
	copyIt := fmt.Sprintf("copy %s/%s into the keys of each", r.authority.Keys("rN"), config.ManifestFile)
	absent := now.Everyone() &^ r.Answering
	switch forgetful := r.Answering &^ r.Lasting; {
	case forgetful != 0:
		return fmt.Errorf("%s cannot write beside the keys, and would forget this change with the disks; %s, and run this again", change.Names(forgetful), copyIt)
	case absent != 0 && goal.Evict:
		return fmt.Errorf("%v is not shut out of %s, which did not answer; before they start, %s, or remove them, and run this again", *goal.Remove, change.Names(absent), copyIt)
	case absent != 0:
		fmt.Fprintf(r.out, "%s did not answer, and will learn of this from the others.\n", change.Names(absent))
	case goal.Evict:
		fmt.Fprintf(r.out, "All refuse the credentials of %v, and have a new secret.\n", *goal.Remove)
	}
	return nil
}

func (r *memberRun) list() error {
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tROLE\tCONDITION\tCLIENT\tPEER\tHTTP")
	for _, member := range r.authority.Group.Members() {
		role, condition := "voter", "unreachable"
		if member.Standby {
			role = "standby"
		}
		if r.Ready.Has(member.Seat) {
			condition = "ready"
		} else if r.Answering.Has(member.Seat) {
			condition = "not-ready"
		}
		fmt.Fprintf(table, "%v\t%s\t%s\t%s\t%s\t%s\n", member.Seat, role, condition, member.Client, member.Peer, member.HTTP)
	}
	if err := table.Flush(); err != nil || r.Answering != 0 {
		return err
	}
	return errors.New("no member answers, so this list may be out of date")
}
