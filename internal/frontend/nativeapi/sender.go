package nativeapi

import (
	"context"
	"time"

	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// senderOf returns nil at a replica, where a call lasts for seconds at most. At a gateway it lasts for as long as the link
// needs, so it must end with its gRPC call.
func (s *Service) senderOf(ctx context.Context) backend.Sender {
	if _, distant := s.backend.(backend.Distant); distant {
		return sender{ctx}
	}
	return nil
}

// A sender does not ask its socket for news, since a busy stream always has some.
type sender struct{ context.Context }

var _ backend.Hurried = sender{}

func (s sender) Presence() backend.Presence {
	if deadline, known := s.Deadline(); s.Err() != nil || known && !time.Now().Before(deadline) {
		return backend.Gone
	}
	return backend.Waiting
}
