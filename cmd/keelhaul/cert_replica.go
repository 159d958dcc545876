package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/config/rights"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server/members"
)

func (r *certRun) revokeReplica(seat int) error {
	if !r.Group.ClientsNeedTLS() {
		return errors.New("this group serves plain text, so a thief needs no certificate. Set secure_clients = true in its configurations first")
	}
	id := r.Replica(seat)
	list, theirs, err := r.learn(replicasTimeout)
	if err != nil {
		return err
	}
	lines, err := r.withdraw(list, &id, id.Generation > r.Group.FirstGeneration(), theirs != nil)
	if err != nil {
		return err
	}
	// A new secret voids the seals that clients hold, so a renewal, which ends with --old, gets none.
	if !r.old {
		if err := r.SetSecretStolen(true); err != nil {
			return err
		}
	}
	// A thief can keep the group from serving, so the list is written first, to be copied by hand.
	if list, err = r.Revoke(lines); err != nil {
		return err
	}
	if theirs == nil {
		fmt.Fprintln(r.out, "The group's list could not be read. If another copy of this directory has revoked this replica before, run this again once the group serves.")
	}
	if !r.old {
		r.gone = r.args
	}
	return r.awaitInstalled(list)
}

func (r *certRun) confirm() error {
	list, theirs, err := r.learn(replicasTimeout)
	if err != nil {
		return err
	} else if theirs == nil {
		fmt.Fprintln(r.out, "The group's list could not be read, so this directory may lack what another copy of it has revoked.")
	}
	if len(r.revokedSeats(list)) == 0 {
		return errors.New("no replica has been revoked, as far as this directory and the replicas that answer know")
	}
	// This mends the files that are to be copied.
	if list, err = r.Revoke(); err != nil {
		return err
	}
	return r.awaitInstalled(list)
}

// revokedSeats names the seats of which a list revokes some certificate.
func (r *certRun) revokedSeats(list *rights.Revocations) (names []string) {
	for seat := range protocol.Seat(protocol.MaxSeats) {
		if list.Below[config.PeerName(int(seat))] > 0 {
			names = append(names, seat.String())
		}
	}
	return names
}

// awaitInstalled gives the replicas a list, and says "Revoked" only if no replica is left that could forget it.
// One that lets a thief in is enough to give the thief the whole group, so a majority will not do.
func (r *certRun) awaitInstalled(list *rights.Revocations) error {
	ctx, cancel := context.WithTimeout(r.ctx, replicasTimeout)
	defer cancel()
	revoked := r.revokedSeats(list)
	failures, silent := make([]error, protocol.MaxSeats), make([]string, protocol.MaxSeats)
	r.eachSeat(func(seat int) {
		name, latest := protocol.Seat(seat).String(), r.Replica(seat)
		// No replica takes a peer for its own seat, so it need not know of that seat's revocations.
		// Only the operator knows that a revoked seat is empty: another copy of the directory may have given it new keys.
		mayBeGone := list.Revokes(&latest)
		excused := mayBeGone && slices.Contains(r.gone, name) || slices.Equal(revoked, []string{name})
		// The group may have to elect a leader, and a replica takes a second to see new files.
		for answered := false; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
			answer, err := r.tell(ctx, seat, &pb.Revocations{List: list.Signed, Installed: true})
			if err == nil {
				if theirs, err := r.Verify(answer.List); err == nil && answer.Installed && (len(answer.List) == 0 || theirs.Covers(list)) {
					failures[seat] = nil
					return
				}
				answered, failures[seat] = true, fmt.Errorf("%s obeys the list, but would forget it with its disks", name)
			} else if excused = excused && errors.Is(err, errUnreached); excused && !answered {
				silent[seat] = name
				return
			} else if !answered && mayBeGone && errors.Is(err, errUnreached) {
				failures[seat] = fmt.Errorf("%w\n  If no machine has had new keys for it since it was revoked, add --gone %s", err, name)
			} else if !answered {
				failures[seat] = err
			}
		}
	})
	silent = slices.DeleteFunc(silent, func(name string) bool { return name == "" })
	err := errors.Join(errors.Join(failures...), r.ctx.Err())
	if len(silent) == len(r.Group.Members()) {
		err = errors.New("no replica with good keys answers")
	}
	if err != nil {
		return fmt.Errorf("the list is signed, but a thief is not shut out for good until every other replica has it among its keys.\n"+
			"Copy `revoked` and `spare` from %s to each replica rN below, also if it is down, and then run `keelhaul cert confirm`:\n%w", r.Keys("rN"), err)
	}
	fmt.Fprintf(r.out, "Revoked. %d of %d replicas refuse the withdrawn certificates of %s, and have the list among their keys.\n",
		len(r.Group.Members())-len(silent), len(r.Group.Members()), strings.Join(revoked, ", "))
	r.shutOut = true
	for _, name := range silent {
		fmt.Fprintf(r.out, "%s does not answer with good keys. If it has none yet, \"keelhaul cert renew %[1]s\" makes them; install all of %s.\n", name, r.Keys(name))
	}
	return nil
}

// replaceSecret takes from a thief the means to forge a seal, with which any client's certificate would force an epoch.
// A group that needs the stolen seat in order to serve must get its new keys first, so that is no failure.
func (r *certRun) replaceSecret() (err error) {
	ctx, cancel := context.WithTimeout(r.ctx, replicasTimeout)
	defer cancel()
	c := change.Change{Group: &members.Group{Authority: r.Authority, Context: ctx, Out: io.Discard}}
	if c.Authority, c.Latest, err = r.Manifests(); err != nil {
		return err
	}
	if err = c.Survey(); err == nil {
		err = c.Reach(change.Goal{SecretAfter: c.Latest})
	}
	switch {
	case err == nil:
		fmt.Fprintln(r.out, "The group has a new secret.")
		return r.SetSecretStolen(false)
	case errors.Is(err, context.DeadlineExceeded):
		fmt.Fprintln(r.out, "The thief still has the group's secret, since too few replicas serve. Run \"keelhaul cert confirm\" once they do.")
		return nil
	}
	return err
}
