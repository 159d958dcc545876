package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/config"
	"github.com/keelhaul/keelhaul/internal/config/manifest"
	"github.com/keelhaul/keelhaul/internal/config/manifest/change"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/server"
	"github.com/keelhaul/keelhaul/internal/server/members"
)

// The directory may be a copy from before a change of members. So a member counts as retired only once the directory has a
// manifest as late as that member's, and the site only once a majority of that manifest's voters count.
// Every majority of that manifest or the next then has a retired member, and no later manifest can come about.

const offerEvery = 100 * time.Millisecond

var errReservesAddress = errors.New("the reserve answers at its address")

// A retirement takes the order to the old site.
type retirement struct {
	*config.Authority
	successor *config.Config
	order     []byte
	out       io.Writer

	mutex sync.Mutex
	// retired have confirmed the order. The reserve has the addresses of the displaced.
	retired, displaced []manifest.Member
}

func (r *retirement) voters() protocol.Seats { return r.Group.Manifest().Membership().Seats() }

// seatsOf leaves out those that are members no longer.
func (r *retirement) seatsOf(some []manifest.Member) (seats protocol.Seats) {
	for _, member := range some {
		if r.Group.Manifest().Lists(member.Seat, member.Tenure) {
			seats = seats.With(member.Seat)
		}
	}
	return seats
}

func (r *retirement) isDone() bool {
	return r.Group.Manifest().Membership().IsMajority(r.seatsOf(r.retired))
}

func (r *retirement) isHopeless() bool {
	return !r.Group.Manifest().Membership().IsMajority(r.voters() &^ r.seatsOf(r.displaced))
}

// deliver returns once it is done or hopeless, or ctx ends. It begins again with each later manifest that it meets.
func (r *retirement) deliver(ctx context.Context) error {
	for {
		later := r.offerToAll(ctx)
		if later == nil {
			return nil
		}
		if err := (&members.Group{Authority: r.Authority}).Adopt(later); err != nil {
			return err
		}
		fmt.Fprintf(r.out, "The members have changed since this directory last knew them. The voters are %s.\n", change.Names(r.voters()))
		if _, err := r.Retire(); err != nil { // for the new members' keys
			return err
		}
	}
}

// offerToAll stops early if a member has a later manifest, and returns that.
func (r *retirement) offerToAll(ctx context.Context) (later *manifest.Manifest) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var offering sync.WaitGroup
	before := r.seatsOf(slices.Concat(r.retired, r.displaced))
	ended := func() {
		if r.isDone() || r.isHopeless() {
			time.AfterFunc(2*server.RetiresWithin, stop) // The others may be about to answer.
		}
	}
	ended()
	for _, member := range r.Group.Members() {
		if before.Has(member.Seat) {
			continue
		}
		offering.Go(func() {
			theirs, err := r.keepOffering(ctx, member)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			switch {
			case theirs != nil:
				later = theirs
				stop()
			case err == nil:
				fmt.Fprintf(r.out, "%s has it.\n", member.Seat)
				r.retired = append(r.retired, member)
			case errors.Is(err, errReservesAddress):
				r.displaced = append(r.displaced, member)
			}
			ended()
		})
	}
	offering.Wait()
	return later
}

// keepOffering is offer until that has a result, or ctx ends. It says once why a member does not take the order.
func (r *retirement) keepOffering(ctx context.Context, member manifest.Member) (later *manifest.Manifest, err error) {
	for told := false; ; told = true {
		if later, err = r.offer(ctx, member); err == nil || ctx.Err() != nil {
			return later, err
		}
		displaced := errors.Is(err, errReservesAddress)
		if !told || displaced {
			r.mutex.Lock()
			fmt.Fprintf(r.out, "%s does not take it yet: %v\n", member.Seat, err)
			r.mutex.Unlock()
		}
		if displaced {
			return nil, err
		}
		time.Sleep(offerEvery)
	}
}

// offer returns a member's manifest if that is later than the directory's. With neither that nor an error, the member has the order.
func (r *retirement) offer(ctx context.Context, member manifest.Member) (later *manifest.Manifest, _ error) {
	group := &members.Group{Authority: r.Authority, Context: ctx}
	report, err := group.Ask(member)
	switch {
	case err != nil:
	case report.Group == r.successor.SiteName():
		return nil, errReservesAddress
	case report.Group != r.Group.SiteName():
		err = fmt.Errorf("a replica of group %s answers at its address", report.Group)
	default:
		if later = group.Later(report.Manifest); later != nil {
			return later, nil
		}
		brief, cancel := context.WithTimeout(ctx, briefTimeout)
		defer cancel()
		if err = r.Post(brief, member, server.RetirePath, r.order, func(io.Reader) error { return nil }); err == nil {
			time.Sleep(server.RetiresWithin)
			return nil, nil
		}
	}

	// One that had the order already answers only on its HTTP port.
	var v view
	if v.fetch(ctx, r.Group.AddressesOf(member).HTTP) != nil || v.Group != r.Group.GroupName() {
		return nil, err
	}
	switch v := statusIn(v); {
	case v.Succession > r.Group.Succession:
		return nil, errReservesAddress
	case v.State != server.StateRetired || v.Name != member.Seat.String() || v.Succession != r.Group.Succession:
		return nil, err
	case v.Manifest == nil && !slices.Equal(v.Voters, r.voters().Names()):
		return nil, fmt.Errorf("it is retired, but counts the voters %v; run this in the latest copy of the directory", v.Voters)
	case v.Manifest == nil:
		return nil, nil
	default:
		return group.Later([]byte(*v.Manifest)), nil
	}
}
