package kv

import (
	"encoding/binary"
	"iter"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Batch is the requests that one replica gathered.
type Batch struct {
	Seat int
	// Data is made by AppendRequest, Tick, Claim or Propose. The concatenation of two such values
	// is also valid, and so is what Pack makes of one.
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

// withPreface puts what a replica adds to a request in front of it, with a tag and a checksum.
func withPreface(tag byte, preface, request []byte) []byte {
	sum := checksum.Of(preface)
	return append(appendBytes([]byte{tag}, append(preface, sum[:]...)), request...)
}

// cutPreface undoes withPreface. It leaves a damaged preface on the request, whose checksum then fails.
func cutPreface(tag byte, request []byte) (preface, rest []byte) {
	if len(request) == 0 || request[0] != tag {
		return nil, request
	}
	in := reader{rest: request[1:]}
	preface = in.bytes()
	size := len(preface) - pb.ChecksumSize
	if size < 0 || checksum.Of(preface[:size]) != checksum.Hash(preface[size:]) {
		return nil, request
	}
	return preface[:size], in.rest
}

// Writes yields the requests in a batch that could change a key, or make a lease.
func Writes(data []byte) iter.Seq[*pb.Request] {
	return func(yield func(*pb.Request) bool) {
		plain, _ := unpack(nil, data)
		for by, request := range requests(plain) {
			if r, _ := by.openWrite(request); r != nil && !yield(r) {
				return
			}
		}
	}
}

// Restores reports whether a batch has a step of a restore, which changes keys by none of its [Writes].
// The last step opens an epoch and gets no answer, so copies of it may follow that epoch.
func Restores(data []byte) (earlier, last bool) {
	plain, _ := unpack(nil, data)
	for by, request := range requests(plain) {
		if r, _ := by.open(request); r.GetRestore().GetPage().GetSummary() != nil {
			last = true
		} else if r.GetRestore() != nil {
			earlier = true
		}
	}
	return earlier, last
}

func (a author) open(request []byte) (r *pb.Request, wrapped []byte) {
	_, request = splitLabel(request)
	_, wrapped = a.splitWritable(request)
	r, _ = pb.UnwrapRequest(wrapped)
	return r, wrapped
}

// openWrite returns nil unless a request of a batch is one of its [Writes].
func (a author) openWrite(request []byte) (*pb.Request, []byte) {
	r, wrapped := a.open(request)
	switch r.GetOp().(type) {
	case *pb.Request_Put:
		if !onlyNotes(r.GetPut()) {
			return r, wrapped
		}
	case *pb.Request_DeleteRange, *pb.Request_Add, *pb.Request_Txn, *pb.Request_LeaseGrant, *pb.Request_LeaseRevoke:
		return r, wrapped
	}
	return nil, nil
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
