package kvapi

import (
	"encoding/binary"
	"iter"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
)

// Author says who made a request. The replica that received the request records the author outside
// the wrapped bytes, so a client cannot forge it. Any value above ByClock is an Owner.
type Author uint64

const (
	ByClient Author = iota
	// ByTimers marks a replica's votes that leases have run out.
	ByTimers
	// ByOperator marks a vote for settings, which is not a wrapped request.
	ByOperator
	// ByClock marks a replica's claims of the cohorts' ages, which are not a wrapped request
	// either.
	ByClock
)

// Payer returns the Owner that is charged for a request, or zero.
func (a Author) Payer() Owner {
	if a <= ByClock || !Owner(a).Sane() {
		return 0
	}
	return Owner(a).Limited()
}

// Append adds a request to a batch's data. Whoever made it, it gets a response.
func (a Author) Append(data, request []byte) []byte {
	return AppendBytes(binary.AppendUvarint(data, uint64(a)), request)
}

// IsClaim reports whether a batch's data is one request [ByClock], and nothing else.
func IsClaim(data []byte) bool {
	in := Reader{Rest: data}
	return Author(in.Number()) == ByClock && len(in.Bytes()) > 0 && !in.More()
}

// AppendRequest adds a client's wrapped request to a batch's data.
func AppendRequest(data, wrapped []byte) []byte { return ByClient.Append(data, wrapped) }

// AppendRequest adds a wrapped request of this owner's to a batch's data.
func (o Owner) AppendRequest(data, wrapped []byte) []byte { return Author(o).Append(data, wrapped) }

// WithPreface puts what a replica adds to a request in front of it, with a tag and a checksum.
func WithPreface(tag byte, preface, request []byte) []byte {
	sum := checksum.Of(preface)
	return append(AppendBytes([]byte{tag}, append(preface, sum[:]...)), request...)
}

// cutPreface undoes WithPreface. It leaves a damaged preface on the request, whose checksum then fails.
func cutPreface(tag byte, request []byte) (preface, rest []byte) {
	if len(request) == 0 || request[0] != tag {
		return nil, request
	}
	in := Reader{Rest: request[1:]}
	preface = in.Bytes()
	size := len(preface) - pb.ChecksumSize
	if size < 0 || checksum.Of(preface[:size]) != checksum.Hash(preface[size:]) {
		return nil, request
	}
	return preface[:size], in.Rest
}

// Writes yields the requests in a batch that could change a key, or make a lease.
func Writes(data []byte) iter.Seq[*pb.Request] {
	return func(yield func(*pb.Request) bool) {
		plain, _ := Unpack(nil, data)
		for by, request := range Requests(plain) {
			if r, _ := by.OpenWrite(request); r != nil && !yield(r) {
				return
			}
		}
	}
}

// Restores reports whether a batch has a step of a restore, which changes keys by none of its [Writes].
// The last step opens an epoch and gets no answer, so copies of it may follow that epoch.
func Restores(data []byte) (earlier, last bool) {
	plain, _ := Unpack(nil, data)
	for by, request := range Requests(plain) {
		if r, _ := by.open(request); r.GetRestore().GetPage().GetSummary() != nil {
			last = true
		} else if r.GetRestore() != nil {
			earlier = true
		}
	}
	return earlier, last
}

func (a Author) open(request []byte) (r *pb.Request, wrapped []byte) {
	_, request = SplitLabel(request)
	_, wrapped = a.SplitWritable(request)
	r, _ = pb.UnwrapRequest(wrapped)
	return r, wrapped
}

// OpenWrite returns nil unless a request of a batch is one of its [Writes].
func (a Author) OpenWrite(request []byte) (*pb.Request, []byte) {
	r, wrapped := a.open(request)
	switch r.GetOp().(type) {
	case *pb.Request_Put:
		if !OnlyNotes(r.GetPut()) {
			return r, wrapped
		}
	case *pb.Request_Acquire:
		if lock := r.GetAcquire(); lock.Token == 0 && lock.Step == pb.AcquireStep_ACQUIRE_STEP_ASK { // which puts its key
			return r, wrapped
		}
	case *pb.Request_DeleteRange, *pb.Request_Release, *pb.Request_Add, *pb.Request_Txn, *pb.Request_LeaseGrant, *pb.Request_LeaseRevoke:
		return r, wrapped
	}
	return nil, nil
}

// Requests yields a batch's wrapped requests, up to the first broken frame.
func Requests(data []byte) iter.Seq2[Author, []byte] {
	return func(yield func(Author, []byte) bool) {
		for in := (Reader{Rest: data}); in.More(); {
			by, wrapped := Author(in.Number()), in.Bytes()
			if in.Broken || !yield(by, wrapped) {
				return
			}
		}
	}
}
