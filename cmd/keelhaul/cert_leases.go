package main

import (
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/client"
)

// endLongLeases revokes some clients' leases of over a minute that hold no key. The rest are left to
// run out, since a client that is still working relies on its locks until then.
func (r *certRun) endLongLeases(names []string) error {
	// Each name costs the group a pass over all its leases.
	const most = 100
	if len(names) > most {
		fmt.Fprintf(r.out, "Their leases will run out. To end the long ones sooner, run this again for up to %d names at a time.\n", most)
		return nil
	}
	security, err := r.TLS()
	if err != nil {
		return err
	}
	var endpoints []string
	for _, replica := range r.Group.Members() {
		endpoints = append(endpoints, replica.Client)
	}
	group, err := client.New(client.Config{Endpoints: endpoints, Group: r.Group.GroupName(), TLS: security, Patient: true, NoEnvironment: true})
	if err != nil {
		return err
	}
	defer group.Close()
	for _, name := range names {
		if err := r.endLongLeasesOf(group, name); err != nil {
			return fmt.Errorf("some of the leases of %s are left; run this again: %w", name, err)
		}
	}
	return nil
}

func (r *certRun) endLongLeasesOf(group *client.Client, name string) error {
	listed, err := group.Ask(r.ctx, &pb.Request{Op: &pb.Request_LeaseList{LeaseList: &pb.LeaseListRequest{Holder: name, MinTtl: 61}}})
	if err != nil {
		return err
	}
	ids := listed.GetLeaseList().GetIds()
	revoking, ctx := errgroup.WithContext(r.ctx)
	revoking.SetLimit(256)
	var spared atomic.Int64
	for _, id := range ids {
		revoking.Go(func() error {
			held, err := group.Do(ctx, client.InspectLease(client.LeaseID(id)))
			if len(held.Entries) > 0 || errors.Is(err, client.ErrTooMuchWork) {
				spared.Add(1)
				return nil
			}
			if err == nil {
				_, err = group.Do(ctx, client.RevokeLease(client.LeaseID(id)))
			}
			if errors.Is(err, client.ErrLeaseNotFound) {
				return nil
			}
			return err
		})
	}
	if err = revoking.Wait(); err == nil && len(ids) > 0 {
		fmt.Fprintf(r.out, "Ended %d of its %d leases of over a minute.\n", len(ids)-int(spared.Load()), len(ids))
	}
	if err == nil && spared.Load() > 0 {
		fmt.Fprintln(r.out, "The others hold keys, which may be locks that it still relies on. Once it has stopped, delete those keys and run this again.")
	}
	return err
}
