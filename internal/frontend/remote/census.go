package remote

import (
	"context"
	"encoding/json"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// report tells a replica the certificates of this gateway's clients. If that fails, the replica says that they are missing.
func (h host) report(to pb.GatewaysClient) {
	if !h.answering.TryLock() {
		return
	}
	h.running.Go(func() {
		defer h.answering.Unlock()
		ctx, cancel := context.WithTimeout(h.ctx, firstWord)
		defer cancel()
		listings := h.config.Access.Certificates()
		for piece := new(pb.ReportRequest); !piece.Last; {
			for piece = new(pb.ReportRequest); len(listings) > 0 && len(piece.Listings) < messageBytes; listings = listings[1:] {
				line, _ := json.Marshal(listings[0]) // the type cannot fail
				piece.Listings = append(append(piece.Listings, line...), '\n')
			}
			piece.Last = len(listings) == 0
			if _, err := to.Report(ctx, piece); err != nil {
				return
			}
		}
	})
}
