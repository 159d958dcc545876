package access

import (
	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/timeline"
)

// beginsLongRestore reports whether a step of a restore would belie short_revisions. That setting is all that is
// left of a group which loses its data, so its revisions would then fall.
func (c *Caller) beginsLongRestore(wrapped []byte) bool {
	const longestBegin = 1 << 10 // spares decoding the pages
	if c.controller == nil || !c.controller.config.ShortRevisions || len(wrapped) > longestBegin {
		return false
	}
	request, _ := pb.UnwrapRequest(wrapped) // the state machine refuses what cannot be read
	return request.GetRestore().GetBegin().GetIndex() >= timeline.Short-1
}
