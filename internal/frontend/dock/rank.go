package dock

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// sparedRenewals is how many a gateway with limited rights may have spared in a second. A full one's fleet needs fewer.
const sparedRenewals = 2000

// A ranker gives a link's requests their places in an overload.
//
// Restored: the count begins anew each second.
type ranker struct {
	spared uint
	since  time.Time
}

// rank counts a request's age from the replica's own socket. The time for which a gateway held it says nothing of the load here.
//
// A gateway with limited rights may have been stolen, and could make up names and claims. So only so many renewals of its are exempt,
// and all its clients have one share. Its own reads have another, so that it stays in touch when they are refused.
func (r *ranker) rank(request *backend.Request, judged bool, arrived time.Time, gateway string, limited bool) {
	own := request.Client.Name == ""
	if judged || limited && !(request.Renewal && r.spares(arrived)) {
		request.Arrived = arrived
	}
	if !judged && own {
		request.Renewal = true // see [backend.Urgent]
	}
	if limited && own {
		request.Client.Share = gateway + " itself" // no name has a space
	} else if limited {
		request.Client.Share = gateway
	}
}

func (r *ranker) spares(now time.Time) bool {
	if now.Sub(r.since).Abs() >= time.Second {
		r.spared, r.since = 0, now
	}
	r.spared++
	return r.spared <= sparedRenewals
}
