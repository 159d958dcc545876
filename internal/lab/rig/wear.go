package rig

import (
	"context"
	"fmt"
)

// maxWearWindows ends a run whose files grow for ever.
const maxWearWindows = 100

// wear measures while the files are rewritten once at their full size. Before that, reclaiming space
// costs nothing, and a single window may have one checkpoint more or less than its share.
func (r *run) wear(ctx context.Context) error {
	var files turnover
	for range maxWearWindows {
		if err := r.offer(ctx, "--rate", fmt.Sprint(r.Rate)); err != nil {
			return err
		}
		r.say("%.1f B for a changed byte, with %.2f GB of files", r.result.amplification(), r.result.most(fileBytes)/1e9)
		if files.settled(r.result.most(fileBytes), r.result.meanDiskBytes(), float64(r.result.Load.ChangedBytes)) {
			r.result.Wear = files.written / max(files.changed, 1)
			return nil
		}
	}
	return fmt.Errorf("the files had not settled after %d windows", maxWearWindows)
}

// turnover is the files' size, and the bytes written and changed since they last grew.
type turnover struct{ size, written, changed float64 }

// settled is given each window's largest size and its bytes. Files that keep a twentieth of those still grow.
func (t *turnover) settled(size, written, changed float64) bool {
	if size > t.size+written/20 {
		*t = turnover{size: size}
		return false
	}
	t.written, t.changed = t.written+written, t.changed+changed
	return t.written >= t.size
}
