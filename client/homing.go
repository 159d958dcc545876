package client

import (
	"math"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// homing takes a client back to its favourite, the replica that it was dealt.
// Clients that stayed where they had fled would gather by chance on a few
// replicas, and fill their links; after a rolling restart all would.
//
// A client that is away sends its favourite a probe now and then: a read that no
// caller waits for. It goes back once the answer is prompt.
type homing struct {
	favourite *replica
	// due is the time for the next probe. The pause doubles with each, until the
	// client has stayed with its favourite for settledAfter since it arrived.
	due     time.Time
	probes  int
	arrived time.Time
}

const (
	firstProbePause   = time.Second
	longestProbePause = 30 * time.Second
	settledAfter      = 15 * time.Second
)

// probe is on the favourite's connection, and in no table of calls.
type probe struct {
	id   uint64    // Zero if there is none.
	sent time.Time // Zero until it leaves.
}

// probeRequest asks for no epochs, which any client may.
var probeRequest = pb.WrapRequest(&pb.Request{Op: &pb.Request_Epochs{Epochs: &pb.EpochsRequest{After: math.MaxUint64}}})

// moved is told of each change of home.
func (h *homing) moved(from, to *replica, now time.Time) {
	switch h.favourite {
	case to:
		h.arrived = now
	case from:
		if now.Sub(h.arrived) > settledAfter {
			h.probes = 0
		}
		h.putOff(now)
	}
}

func (h *homing) putOff(now time.Time) {
	h.probes++
	h.due = now.Add(backoff(h.probes, firstProbePause, longestProbePause))
}

// probeFavourite sends a probe if one is due.
func (c *Client) probeFavourite(now time.Time) {
	h := &c.replicas.homing
	if c.replicas.order[0] == h.favourite || now.Before(h.due) || !h.favourite.available(now) {
		return
	}
	h.putOff(now)
	connection := c.connect(h.favourite, now)
	connection.probe, connection.used = probe{id: c.calls.nextID()}, now
	connection.wakeWriter()
}

// probed judges the reply to a probe.
func (c *Client) probed(reply *pb.Reply, from *connection, repairing bool, now time.Time) {
	prompt := now.Sub(from.probe.sent) < c.hedge.patience()
	from.probe = probe{}
	response, err := pb.UnwrapResponse(reply.Wrapped, probeRequest)
	current := stampOf(response).Epoch >= c.witness.newest.Epoch // A site that a reserve has succeeded never is.
	if prompt && current && !repairing && err == nil && response.Err() == nil && from.replica.connection == from {
		from.replica.failures, from.replica.trouble = 0, nil
		c.replicas.promote(from.replica, now)
	}
}
