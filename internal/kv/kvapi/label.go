package kvapi

import (
	"bytes"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// The log has no names and no times, and few writes need them. So a write goes without, and is refused with
// ERROR_UNLABELLED if it would change an audited key. Its replica then sends it again, behind a label. Only the state
// knows what is audited, so no replica has a copy of that which could be late or wrong.

// LabelTag begins a label. Like writableTag, it begins no request, so no client can send one.
const LabelTag = 1

// WithLabel returns a request, as it would go into a batch, behind a label.
func WithLabel(request []byte, label *pb.AuditLabel) []byte {
	encoded, _ := label.MarshalVT()
	return WithPreface(LabelTag, encoded, request)
}

// SplitLabel undoes WithLabel. The label is nil if there is none.
func SplitLabel(request []byte) (*pb.AuditLabel, []byte) {
	encoded, rest := cutPreface(LabelTag, request)
	if encoded == nil {
		return nil, request
	}
	label := new(pb.AuditLabel)
	if label.UnmarshalVT(encoded) != nil {
		return nil, request
	}
	return label, rest
}

// WantsLabel reports whether a wrapped response is ERROR_UNLABELLED. It decodes only one that ends as that does.
func WantsLabel(wrapped, wrappedRequest []byte) bool {
	if !bytes.HasSuffix(wrapped[:max(len(wrapped)-pb.ChecksumSize, 0)], []byte{0xa0, 0x01, byte(pb.Error_ERROR_UNLABELLED)}) {
		return false
	}
	response, _ := pb.UnwrapResponse(wrapped, wrappedRequest)
	return response.GetError() == pb.Error_ERROR_UNLABELLED
}
