package client

import (
	"errors"
	"sync"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// sequences has, by producers' names, what their next writes must follow: see [ErrSequenceLost].
type sequences struct {
	// known is the latest that the group has told of.
	known sync.Map
	// written is the highest that the client has written or inspected. A program may inspect a producer and not go back,
	// so this holds until a write does go back, or has been refused.
	written sync.Map
}

func (s *sequences) follow(request *pb.Request) *pb.Request {
	if p := request.Producer; p != nil {
		p.Follows = max(sequenceIn(&s.known, p.Name), min(sequenceIn(&s.written, p.Name), p.Sequence-1))
	}
	return request
}

func sequenceIn(all *sync.Map, name []byte) uint64 {
	found, _ := all.Load(string(name))
	sequence, _ := found.(uint64)
	return sequence
}

func (s *sequences) learn(request *pb.Request, response *pb.Response, err error) {
	inspected, found := request.GetProducerList().GetName(), response.GetProducerList().GetProducers()
	switch p := request.Producer; {
	case errors.Is(err, ErrSequenceLost):
		s.known.Store(string(p.GetName()), p.GetFollows())
		s.written.Delete(string(p.GetName()))
	case err != nil:
	case p != nil:
		s.known.Store(string(p.Name), p.Sequence)
		s.written.Store(string(p.Name), p.Sequence)
	case len(inspected) > 0 && len(found) > 0:
		s.known.Store(string(inspected), found[0].Sequence)
		s.written.Store(string(inspected), max(found[0].Sequence, sequenceIn(&s.written, inspected)))
	case len(inspected) > 0:
		s.known.Delete(string(inspected))
	case request.GetProducerRetire() != nil:
		s.known.Delete(string(request.GetProducerRetire().Name))
		s.written.Delete(string(request.GetProducerRetire().Name))
	}
}
