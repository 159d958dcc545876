package client

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// follow takes the voters that a replica has named, as one does once its group's members have changed.
// Endpoints that were learned in this way go when they are no longer named. Those of the Config stay.
func (r *replicas) follow(voters []*pb.Member) {
	var urls []string
	for _, voter := range voters {
		urls = append(urls, voter.GetClientUrl())
	}
	addresses, _, err := parseEndpoints(urls)
	if err != nil {
		return
	}
	r.order = slices.DeleteFunc(r.order, func(one *replica) bool {
		inUse := one.connection != nil || one == r.order[0] || one == r.homing.favourite
		return one.learned && !inUse && !slices.Contains(addresses, one.address)
	})
	known := len(r.order)
	for _, address := range addresses {
		if !slices.ContainsFunc(r.order, func(one *replica) bool { return one.address == address }) {
			r.order = append(r.order, &replica{address: address, learned: true})
		}
	}
	if len(r.order) > known {
		scatter(r.order[1:])
	}
}
