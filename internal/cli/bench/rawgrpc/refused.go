package rawgrpc

import (
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Refused is a status whose trailers say which of Keelhaul's rules refused the call.
type Refused struct {
	error
	Reason pb.Refusal
}

// GRPCStatus is for [status.FromError].
func (r *Refused) GRPCStatus() *status.Status { return status.Convert(r.error) }

func (r *Refused) Unwrap() error { return r.error }

// withReason adds the reason that has a label, unless that is empty.
func withReason(err error, label string) error {
	if label == "" {
		return err
	}
	for reason := range pb.Refusals {
		if reason.Label() == label {
			return &Refused{err, reason}
		}
	}
	return &Refused{err, pb.Refusal_REFUSAL_OTHER}
}
