package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server/goon"
)

type goOnFlags struct {
	dir     string
	dead    []string
	timeout time.Duration
}

func goOnCommand() *cobra.Command {
	var flags goOnFlags
	command := &cobra.Command{
		Use:   "go-on --dead NAME,...",
		Short: "End a wait for dead replicas",
		Long: `End a wait for dead replicas, as after a blackout that a machine has not survived.

The others open an epoch on the best log that they have. That loses nothing unless a
majority is dead, damaged or on old disks. It returns once the group serves. It needs
the directory that init made, and a majority's client ports.

It changes nothing if the group serves, if a replica that you name is up and has its files,
if you leave out one that is awaited, or if no majority is present. If it is interrupted,
run it again.`,
		Example: "  keelhaul go-on --dead r3 --dir north",
		Args:    cobra.NoArgs,
		RunE:    flags.run,
	}
	command.Flags().StringVar(&flags.dir, "dir", defaultDir, "the group's directory, with its authority")
	command.Flags().StringSliceVar(&flags.dead, "dead", nil, "the replicas that are dead; may be repeated")
	command.Flags().DurationVar(&flags.timeout, "timeout", 10*time.Minute, "how long to wait for the group to serve")
	return command
}

func (f *goOnFlags) run(command *cobra.Command, _ []string) error {
	if len(f.dead) == 0 {
		return errors.New("name the dead replicas with --dead; `keelhaul status` says for whom the group waits")
	}
	authority, err := config.OpenAuthority(f.dir)
	if err != nil {
		return err
	}
	if err := learnMembers(command.Context(), authority); err != nil {
		return err
	}
	order := goon.Command{Authority: authority.Signer(), Group: authority.Group.SiteName(), Out: command.OutOrStdout()}
	for _, name := range f.dead {
		seat := authority.Seat(name)
		if seat < 0 {
			return fmt.Errorf("the group in %s has no replica %q", f.dir, name)
		}
		order.Dead = order.Dead.With(protocol.Seat(seat))
	}
	order.Replicas = make([]goon.Replica, protocol.MaxSeats)
	for _, member := range authority.Group.Members() {
		if member.Standby && !order.Dead.Has(member.Seat) {
			continue
		}
		security, err := authority.TLSTo(member, func() {})
		if err != nil {
			return err
		}
		client := &http.Client{Transport: &http.Transport{TLSClientConfig: security}}
		defer client.CloseIdleConnections()
		order.Replicas[member.Seat] = goon.Replica{URL: authority.Group.URL(member.Client), Client: client, Standby: member.Standby}
	}
	ctx, cancel := context.WithTimeoutCause(command.Context(), f.timeout, fmt.Errorf("%v have passed", f.timeout))
	defer cancel()
	return order.Run(ctx)
}
