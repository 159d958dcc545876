package access

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/backend"
)

// CountRefusal counts err by its reason, if it is a refusal. An API calls it as it tells the caller, so
// that a call counts once, whichever rule refused it and however many steps it had.
func (c *Caller) CountRefusal(err error) {
	if reason, refused := backend.ReasonOf(err); refused && c.controller != nil {
		c.controller.refused[reason].Add(1)
	}
}

// Refused returns how many calls have been refused for a reason.
func (ctl *Controller) Refused(reason pb.Refusal) uint64 { return ctl.refused[reason.Known()].Load() }

// Refusals has each count that is not zero, by its reason's label.
func (ctl *Controller) Refusals() map[string]uint64 {
	counts := map[string]uint64{}
	for reason := range pb.Refusals {
		if count := ctl.Refused(reason); count > 0 {
			counts[reason.Label()] = count
		}
	}
	return counts
}
