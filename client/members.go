package client

import (
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// follow takes the voters that a replica has named, as one does once its group's members have changed.
// Endpoints that were learned in this way go when they are no longer named. Those of the Config stay.
func (r *replicas) follow(voters []*pb.Member) []string {
	addresses := r.add(voters)
	r.order = slices.DeleteFunc(r.order, func(one *replica) bool {
		inUse := one.connection != nil || one == r.order[0] || one == r.homing.favourite
		return addresses != nil && one.learned && !inUse && !slices.Contains(addresses, one.address)
	})
	return addresses
}

// hearOf takes the voters that a watch has brought, once that is of no earlier epoch than the client has seen.
// It forgets none, since that replica may be out of date.
func (c *Client) hearOf(replies *watchReplies, from *replica) {
	if len(replies.voters) == 0 || c.config.OnlyEndpoints {
		return
	}
	c.mutex.Lock()
	defer c.unlock()
	if replies.epoch >= c.witness.newest.Epoch {
		c.noteMembers(c.replicas.add(replies.voters), from)
		replies.voters = nil
	}
}

// add returns the voters' addresses, or nil if they are damaged.
func (r *replicas) add(voters []*pb.Member) []string {
	var urls []string
	for _, voter := range voters {
		urls = append(urls, voter.GetClientUrl())
	}
	return r.addURLs(urls)
}

func (r *replicas) addURLs(urls []string) []string {
	addresses, _, err := parseEndpoints(urls)
	if err != nil {
		return nil
	}
	known := len(r.order)
	for _, address := range addresses {
		if !slices.ContainsFunc(r.order, func(one *replica) bool { return one.address == address }) {
			r.order = append(r.order, &replica{address: address, learned: true})
		}
	}
	if len(r.order) > known {
		scatter(r.order[1:])
	}
	return addresses
}
