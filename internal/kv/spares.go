package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// spares has one of each message of the commonest responses, so that making those allocates nothing.
// They are given back once the response is encoded.
type spares struct {
	txn    spare[pb.TxnResponse]
	put    spare[pb.PutResponse]
	get    spare[pb.RangeResponse]
	add    spare[pb.AddResponse]
	renew  spare[pb.LeaseRenewResponse]
	result spare[pb.Result]
	kv     spare[pb.KeyValue]

	results spare[[1]*pb.Result]
	kvs     spare[[1]*pb.KeyValue]

	asTxn    spare[pb.Response_Txn]
	asPut    spare[pb.Response_Put]
	asGet    spare[pb.Response_Range]
	asAdd    spare[pb.Response_Add]
	asRenew  spare[pb.Response_LeaseRenew]
	putInTxn spare[pb.Result_Put]
	getInTxn spare[pb.Result_Range]
}

type spare[T any] struct {
	value T
	taken bool
}

// take returns a zero value: the spare itself, or a new one if that is in use.
func (s *spare[T]) take() *T {
	if s.taken {
		return new(T)
	}
	*s = spare[T]{taken: true}
	return &s.value
}

// of returns a pointer to a copy of a value.
func (s *spare[T]) of(value T) *T {
	taken := s.take()
	*taken = value
	return taken
}
