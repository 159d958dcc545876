package rig

import (
	"context"
	"fmt"
)

// maxWearWindows ends a run whose files grow for ever.
const maxWearWindows = 100

// wear leaves the figures of a window in which reclaiming space had its full cost. Until the files have
// their full size it costs nothing, and until they have been rewritten once it has only the emptiest to choose from.
func (r *run) wear(ctx context.Context) error {
	var files turnover
	for range maxWearWindows {
		if err := r.offer(ctx, "--rate", fmt.Sprint(r.Rate)); err != nil {
			return err
		}
		r.say("%.1f B for a changed byte, with %.2f GB of files", r.result.amplification(), r.result.most(fileBytes)/1e9)
		if files.settled(r.result.most(fileBytes), r.result.most(diskBytes)) {
			return nil
		}
	}
	return fmt.Errorf("the files had not settled after %d windows", maxWearWindows)
}

// turnover is the files' size, and the bytes written since they last grew.
type turnover struct{ size, written float64 }

// settled is given each window's largest size and its bytes. Files that keep a twentieth of those still grow.
func (t *turnover) settled(size, written float64) bool {
	if size > t.size+written/20 {
		*t = turnover{size: size}
		return false
	}
	t.written += written
	return t.written >= t.size
}
