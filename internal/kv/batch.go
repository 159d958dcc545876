package kv

import (
	"encoding/binary"
	"iter"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Batch is the requests that one replica gathered.
type Batch struct {
	Seat int
	// Data is made by AppendRequest, Tick, Claim or Propose. The concatenation of two such values
	// is also valid.
	Data []byte
}

// author says who made a request. The replica that received the request records the author outside
// the wrapped bytes, so a client cannot forge it. Any value above byClock is an Owner.
type author uint64

const (
	byClient author = iota
	// byTimers marks a replica's votes that leases have run out.
	byTimers
	// byOperator marks a vote for settings, which is not a wrapped request.
	byOperator
	// byClock marks a replica's claims of the cohorts' ages, which are not a wrapped request
	// either.
	byClock
)

// payer returns the Owner that is charged for a request, or zero.
func (a author) payer() Owner {
	if a <= byClock || !Owner(a).sane() {
		return 0
	}
	return Owner(a).limited()
}

// append adds a request to a batch's data. Whoever made it, it gets a response.
func (a author) append(data, request []byte) []byte {
	return appendBytes(binary.AppendUvarint(data, uint64(a)), request)
}

// AppendRequest adds a client's wrapped request to a batch's data.
func AppendRequest(data, wrapped []byte) []byte { return byClient.append(data, wrapped) }

// AppendRequest adds a wrapped request of this owner's to a batch's data.
func (o Owner) AppendRequest(data, wrapped []byte) []byte { return author(o).append(data, wrapped) }

// Writes yields the requests in a batch that could change a key, or make a lease.
func Writes(data []byte) iter.Seq[*pb.Request] {
	return func(yield func(*pb.Request) bool) {
		for by, request := range requests(data) {
			_, wrapped := by.splitWritable(request)
			r, _ := pb.UnwrapRequest(wrapped)
			switch r.GetOp().(type) {
			case *pb.Request_Put, *pb.Request_DeleteRange, *pb.Request_Add, *pb.Request_Txn, *pb.Request_LeaseGrant, *pb.Request_LeaseRevoke:
				if !yield(r) {
					return
				}
			}
		}
	}
}

// requests yields a batch's wrapped requests, up to the first broken frame.
func requests(data []byte) iter.Seq2[author, []byte] {
	return func(yield func(author, []byte) bool) {
		for in := (reader{rest: data}); in.more(); {
			by, wrapped := author(in.number()), in.bytes()
			if in.broken || !yield(by, wrapped) {
				return
			}
		}
	}
}
