package kvapi

import (
	"bytes"
	"cmp"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// These use no table or compiled pattern, in which a flipped bit would stay for good.

// IsHex reports whether a text is a number of 64 bits in at least so many hex digits.
func IsHex(text []byte, fewest int) bool {
	return fewest <= len(text) && len(text) <= 16 && !slices.ContainsFunc(text, func(b byte) bool { return (b < '0' || b > '9') && (b < 'a' || b > 'f') })
}

// IsNonce reports whether a text is what a lock may add to the stem of its key.
func IsNonce(text []byte) bool { return len(text) > 0 && text[0] == '-' && IsHex(text[1:], 16) }

// AfterNonces ends the range that has a stem with any nonce or none, and no longer lease's key. That may take in
// keys that are not the lease's, such as those of a lock whose name begins with the stem.
func AfterNonces(stem []byte) []byte { return slices.Concat(stem, []byte{'-' + 1}) }

// HasStem reports whether a key is a stem, with any nonce or none.
func HasStem(key, stem []byte) bool {
	nonce, ok := bytes.CutPrefix(key, stem)
	return ok && (len(nonce) == 0 || IsNonce(nonce))
}

func validateAcquire(r *pb.AcquireRequest) pb.Error {
	known := uint32(r.GetStep()) <= uint32(pb.AcquireStep_ACQUIRE_STEP_LEAVE) && uint32(r.GetClaimant()) <= uint32(pb.Claimant_CLAIMANT_WAITER)
	ok := known && len(r.GetIfNew()) <= 2 && len(r.GetIfFound()) <= 2 && (len(r.GetNonce()) == 0 || IsNonce(r.Nonce))
	code := cmp.Or(unless(ok, pb.Error_ERROR_MALFORMED), validateWrittenKey(r.Key()))
	for _, read := range r.Reads() {
		code = cmp.Or(code, validateRange(read))
	}
	return code
}

// AsPlainWrite returns the put or the deletion that a request about a lock has made, or else the request.
func AsPlainWrite(r *pb.Request) *pb.Request {
	if lock := r.GetAcquire(); lock != nil {
		return &pb.Request{Op: &pb.Request_Put{Put: &pb.PutRequest{Key: lock.Key(), Value: lock.Value, Lease: lock.Lease}}}
	} else if release := r.GetRelease(); release != nil {
		return &pb.Request{Op: &pb.Request_DeleteRange{DeleteRange: &pb.DeleteRangeRequest{Key: release.Key, PrevKv: release.PrevKv}}}
	}
	return r
}
