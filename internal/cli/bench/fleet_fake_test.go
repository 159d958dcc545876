package bench

import (
	"bytes"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// fakePoll is how often the fake looks for a fleet's events.
const fakePoll = 200 * time.Millisecond

// watchSeveral serves the watches of a fleet's controller, which share a stream.
func (f *fake) watchSeveral(stream pb.Watch_WatchServer, first *pb.WatchRequest) error {
	requests := make(chan *pb.WatchRequest, 8)
	go func() {
		for request, err := first, error(nil); err == nil; request, err = stream.Recv() {
			requests <- request
		}
	}()
	var watches []*pb.WatchCreateRequest
	for {
		var replies []*pb.WatchResponse
		select {
		case <-stream.Context().Done():
			return nil
		case request := <-requests:
			f.mutex.Lock()
			w := request.GetCreateRequest()
			replies = append(replies, &pb.WatchResponse{Header: f.header(), WatchId: w.WatchId, Created: true})
			switch {
			case w.StartRevision < f.compacted:
				replies = append(replies, &pb.WatchResponse{Header: f.header(), WatchId: w.WatchId, Canceled: true, CompactRevision: f.compacted})
				w = nil
			case f.lies("resumes from the present"):
				w.StartRevision = f.index + 1
			case f.lies("resumes too early"):
				w.StartRevision--
			case f.lies("opens watches in the past"):
				replies[0].Header.Revision = 1
			}
			if w != nil {
				watches = append(watches, w)
			}
		case <-time.After(fakePoll):
			f.mutex.Lock()
			for _, w := range watches {
				if reply := f.eventsFor(w); len(reply.Events) > 0 {
					replies = append(replies, reply)
				}
			}
		}
		f.mutex.Unlock()
		for _, reply := range replies {
			if err := stream.Send(reply); err != nil {
				return err
			}
		}
	}
}

func (f *fake) changedASetpoint() bool {
	for key, versions := range f.history {
		if len(versions) > 1 && strings.Contains(key, "/setpoint") {
			return true
		}
	}
	return false
}

func (f *fake) eventsFor(w *pb.WatchCreateRequest) *pb.WatchResponse {
	reply, signal := &pb.WatchResponse{Header: f.header(), WatchId: w.WatchId}, bytes.HasSuffix(w.Key, []byte("signal"))
	for _, kv := range f.history[string(w.Key)] {
		if kv.ModRevision >= w.StartRevision && !(f.lies("skips a dispatch") && kv.Version == 5) {
			reply.Events = append(reply.Events, &mvccpb.Event{Kv: proto.CloneOf(kv)})
		}
	}
	if len(reply.Events) == 0 || f.lies("swaps two dispatches") && len(reply.Events) < 2 {
		return &pb.WatchResponse{}
	}
	event := reply.Events[len(reply.Events)-1]
	w.StartRevision = event.Kv.ModRevision + 1
	switch {
	case f.lies("watches nothing"), f.lies("forgets the watches of setpoints") && !signal:
		reply.Events = nil
	case f.lies("forgets one watch of the signal") && signal && (f.forgotten == nil || f.forgotten == w):
		f.forgotten, reply.Events = w, nil
	case f.lies("repeats a change"):
		reply.Events = append(reply.Events, event)
	case f.lies("swaps two dispatches"):
		slices.Reverse(reply.Events)
	case f.lies("flips a bit in an event"):
		event.Kv.Value[len(event.Kv.Value)-1] ^= 1
	case f.lies("sends a deletion"):
		event.Type = mvccpb.DELETE
	case f.lies("sends an event to the other watch"):
		reply.WatchId = 3 - w.WatchId
	case f.lies("sends an event to no watch"):
		reply.WatchId = 99
	case f.lies("stamps events late"):
		reply.Header.Revision = 1
	}
	return reply
}
