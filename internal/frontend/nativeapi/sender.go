package nativeapi

import (
	"context"
	"sync/atomic"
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

// A write is the sender of one write on a gateway's stream, which may outlive its client's wait for that.
type write struct {
	sender
	givenUp atomic.Bool
}

func (w *write) Presence() backend.Presence {
	if w.givenUp.Load() {
		return backend.Gone
	}
	return w.sender.Presence()
}

// senderOf needs the mutex.
func (s *stream) senderOf(id uint64, request *backend.Request) backend.Sender {
	whole, distant := s.sender.(sender)
	if !distant || request.ReadOnly || request.Renewal {
		return s.sender
	} else if s.writes == nil {
		s.writes = map[uint64]*write{}
	}
	w := &write{sender: whole}
	s.writes[id] = w
	return w
}

func (s *stream) giveUp(ids []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range ids {
		if w := s.writes[id]; w != nil {
			w.givenUp.Store(true)
		}
	}
}
