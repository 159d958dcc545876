package etcdapi

import (
	"context"
	"errors"
	"io"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

var errSpent = errors.New("no watch is left, and none can follow")

// watchUntilSpent ends a JSON stream once all its watches have ended, and its client has no more to ask.
// A client that overlooks the end of a watch, as Patroni does, would otherwise trust its last view for ever.
func (s *Service) watchUntilSpent(stream watchStream) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	err := s.watch(&spendingStream{watchStream: stream, ctx: ctx, end: end, live: map[int64]bool{}})
	if context.Cause(ctx) == errSpent {
		return nil
	}
	return err
}

// A spendingStream counts a stream's watches.
type spendingStream struct {
	watchStream
	ctx context.Context
	end context.CancelCauseFunc

	mutex           sync.Mutex
	asked, answered int // requests to create a watch
	live            map[int64]bool
	askedAll        bool
}

func (s *spendingStream) Context() context.Context { return s.ctx }

func (s *spendingStream) Recv() (*pb.WatchRequest, error) {
	request, err := s.watchStream.Recv()
	s.count(func() {
		if s.askedAll = errors.Is(err, io.EOF); request.GetCreateRequest() != nil {
			s.asked++
		}
	})
	return request, err
}

func (s *spendingStream) Send(response *pb.WatchResponse) error {
	err := s.watchStream.Send(response)
	s.count(func() {
		if response.Created {
			s.answered++
			s.live[response.WatchId] = true
		}
		if response.Canceled {
			delete(s.live, response.WatchId)
		}
	})
	return err
}

func (s *spendingStream) count(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change(); s.askedAll && s.asked > 0 && s.answered == s.asked && len(s.live) == 0 {
		s.end(errSpent)
	}
}
