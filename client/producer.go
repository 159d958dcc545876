package client

import (
	"sync"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// sequences has the latest sequence that the group has told the client of, for each producer.
type sequences struct{ byName sync.Map }

// follow makes a producer's write depend on the one before it: see [ErrSequenceLost].
func (s *sequences) follow(request *pb.Request) *pb.Request {
	if p := request.Producer; p != nil {
		known, _ := s.byName.Load(string(p.Name))
		p.Follows, _ = known.(uint64)
	}
	return request
}

func (s *sequences) learn(request *pb.Request, response *pb.Response, err error) {
	inspected, found := request.GetProducerList().GetName(), response.GetProducerList().GetProducers()
	switch {
	case err != nil:
	case request.Producer != nil:
		s.byName.Store(string(request.Producer.Name), request.Producer.Sequence)
	case len(inspected) > 0 && len(found) > 0:
		s.byName.Store(string(inspected), found[0].Sequence)
	case len(inspected) > 0:
		s.byName.Delete(string(inspected))
	case request.GetProducerRetire() != nil:
		s.byName.Delete(string(request.GetProducerRetire().Name))
	}
}
