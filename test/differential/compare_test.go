package differential

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	electionpb "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
)

// normalize erases all that the comparison ignores in a reply:
//   - a header's cluster_id and member_id, and its raft_term (our epoch);
//   - the order of a lease's keys and of the list of leases, which is arbitrary;
//   - the order of ties in a sorted range of more than 12 keys: see forgetTies;
//   - how much of a live lease's TTL remains, if it is within what was granted;
//   - the revision in the header of a compacted watch, where etcd sends 0 and we
//     never let it fall, and of a campaign, where etcd sends the one at which it
//     began and we the one at which it was won.
//
// Beyond that, run.leaseOfServersChoice ignores which ID is chosen, and
// run.settle ignores how a watch's events are divided among responses.
func normalize(request, reply proto.Message) {
	protorange.Range(reply.ProtoReflect(), func(path protopath.Values) error {
		if message, ok := path.Index(-1).Value.Interface().(interface{ Interface() proto.Message }); ok {
			if h, ok := message.Interface().(*pb.ResponseHeader); ok {
				h.ClusterId, h.MemberId, h.RaftTerm = 0, 0, 0
			}
		}
		return nil
	})
	switch r := reply.(type) {
	case *pb.RangeResponse:
		forgetTies(request.(*pb.RangeRequest), r)
	case *pb.TxnResponse:
		forgetTiesInTxn(request.(*pb.TxnRequest), r)
	case *pb.LeaseTimeToLiveResponse:
		slices.SortFunc(r.Keys, bytes.Compare)
		if r.TTL > 0 && r.TTL <= r.GrantedTTL {
			r.TTL = r.GrantedTTL
		}
	case *pb.LeaseLeasesResponse:
		slices.SortFunc(r.Leases, func(a, b *pb.LeaseStatus) int { return cmp.Compare(a.ID, b.ID) })
	case *electionpb.CampaignResponse:
		r.Header.Revision = 0
	case *pb.WatchResponse:
		if r.CompactRevision != 0 {
			r.Header.Revision = 0
		}
	}
}

// forgetTies allows for etcd's sort, which above 12 keys is not stable. Ours
// leaves ties in key order. A limit may cut the last tie anywhere, so of those
// keys only what was sorted by is compared.
func forgetTies(request *pb.RangeRequest, reply *pb.RangeResponse) {
	if request.GetSortTarget() == pb.RangeRequest_KEY || reply.Count <= 12 {
		return
	}
	rank := func(kv *mvccpb.KeyValue) *mvccpb.KeyValue {
		return map[pb.RangeRequest_SortTarget]*mvccpb.KeyValue{
			pb.RangeRequest_VERSION: {Version: kv.Version},
			pb.RangeRequest_CREATE:  {CreateRevision: kv.CreateRevision},
			pb.RangeRequest_MOD:     {ModRevision: kv.ModRevision},
			pb.RangeRequest_VALUE:   {Value: kv.Value},
		}[request.SortTarget]
	}
	for rest := reply.Kvs; len(rest) > 0; {
		shared, size := rank(rest[0]), 1
		for size < len(rest) && proto.Equal(rank(rest[size]), shared) {
			size++
		}
		tie := rest[:size]
		slices.SortFunc(tie, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		if rest = rest[size:]; len(rest) == 0 && reply.More {
			copy(tie, slices.Repeat([]*mvccpb.KeyValue{shared}, size))
		}
	}
}

func forgetTiesInTxn(request *pb.TxnRequest, reply *pb.TxnResponse) {
	branch := request.GetFailure()
	if reply.Succeeded {
		branch = request.GetSuccess()
	}
	for i, result := range reply.Responses[:min(len(branch), len(reply.Responses))] {
		if r := result.GetResponseRange(); r != nil {
			forgetTies(branch[i].GetRequestRange(), r)
		}
		if r := result.GetResponseTxn(); r != nil {
			forgetTiesInTxn(branch[i].GetRequestTxn(), r)
		}
	}
}

// An answer is a reply or an error.
type answer struct {
	reply proto.Message
	err   error
}

func (s *side) answer(request proto.Message) answer {
	reply, err := s.call(request)
	if err != nil {
		return answer{err: err}
	}
	normalize(request, reply)
	return answer{reply: reply}
}

// equal compares errors by code and text, because etcd's clients do.
func (a answer) equal(b answer) bool {
	if a.err != nil || b.err != nil {
		return proto.Equal(status.Convert(a.err).Proto(), status.Convert(b.err).Proto())
	}
	return proto.Equal(a.reply, b.reply)
}

func (a answer) String() string {
	if a.err != nil {
		return a.err.Error()
	}
	return brief(a.reply)
}

func brief(message proto.Message) string {
	return fmt.Sprintf("%T{%.3000v}", message, fmt.Sprint(message))
}
