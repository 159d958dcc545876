package etcdapi

import (
	"bytes"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// A transaction names a producer by a comparison: value("keelhaul:producer:NAME") = "SEQUENCE". Every client
// can send that, no proxy drops it, and a server that does not know it finds no such key, so the comparison fails.
const producerPrefix = "keelhaul:producer:"

// A duplicate would show the queue as it once was, and a recipe would take that for the lock.
var errProducerInRecipe = status.Error(codes.InvalidArgument, "keelhaul: a transaction that joins a lock's queue cannot name a producer")

func namesProducer(c *v1.Compare) bool { return bytes.HasPrefix(c.GetKey(), []byte(producerPrefix)) }

// liftProducer turns such a comparison into the request's producer. One of another form, or a
// second one, gives a producer without a sequence, which is invalid.
func liftProducer(request *v1.Request) *v1.Request {
	txn := request.GetTxn()
	i := slices.IndexFunc(txn.GetCompare(), namesProducer)
	if i < 0 {
		return request
	}
	c := txn.Compare[i]
	txn.Compare = slices.Delete(txn.Compare, i, i+1)
	request.Producer = &v1.Producer{Name: c.Key[len(producerPrefix):]}
	sequence, err := strconv.ParseUint(string(c.Value), 10, 64)
	if err == nil && c.Target == v1.CompareTarget_COMPARE_TARGET_VALUE && c.Relation == v1.Relation_RELATION_EQUAL &&
		len(c.RangeEnd) == 0 && !slices.ContainsFunc(txn.Compare, namesProducer) {
		request.Producer.Sequence = sequence
	}
	return request
}

// duplicateMark follows the responses of a duplicate. It reads as the producer's key, last written by the first copy.
func duplicateMark(p *v1.Producer, first *v1.Header) *pb.ResponseOp {
	revision := int64(first.GetIndex())
	mark := &mvccpb.KeyValue{Key: append([]byte(producerPrefix), p.GetName()...), Value: strconv.AppendUint(nil, p.GetSequence(), 10), ModRevision: revision}
	read := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: revision}, Kvs: []*mvccpb.KeyValue{mark}, Count: 1}
	return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: read}}
}
