package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"
)

const (
	// upkeepEvery is the pause between two passes, which read at most so many bytes a second.
	upkeepEvery, upkeepRate = 2 * time.Second, 32 << 20
	// The pause is also at least so many times as long as the pass took.
	upkeepRest = 3
)

// A tip is the last frame that has been written, and the first files of its base and of the last whole one. Either may be 0.
type tip struct {
	folder      string
	base, whole uint64
	sum         []byte
}

// keepUp reads the latest chain again and again, and drops old files.
func (f *follower) keepUp(ctx context.Context) {
	for took := time.Duration(0); sleep(ctx, max(upkeepEvery, upkeepRest*took)); {
		began := time.Now()
		f.findDamage(ctx)
		if err := f.prune(ctx); err != nil && ctx.Err() == nil {
			f.Log.Warn("old files cannot be dropped", "event", "not-dropped", "error", err)
		}
		took = min(time.Since(began), time.Minute)
	}
}

// findDamage reads the chain that a restore would use. If that is broken, the next pass reads that of a base which is under way.
func (f *follower) findDamage(ctx context.Context) {
	t := f.tip.Load()
	if t == nil {
		return
	}
	first := cmp.Or(t.whole, t.base)
	if first == 0 || first == f.spoiled.Load() {
		return
	}
	// If another base is in use by now, the next pass reads that.
	if err := t.check(ctx, first); err != nil && ctx.Err() == nil {
		if now := f.tip.Load(); cmp.Or(now.whole, now.base) == first {
			f.noteDamage(err)
			f.spoiled.Store(first)
		}
	}
}

func (t *tip) check(ctx context.Context, first uint64) error {
	all, err := listFiles(t.folder)
	files := folder{files: all}.from(first)
	if err != nil || len(files) == 0 || files[0].number != first {
		return cmp.Or(err, damage(t.folder, "its file %010d is missing", first))
	}
	return reach(ctx, files, func(f *frame) bool { return bytes.Equal(f.sum, t.sum) })
}

// reach fails unless the chain of some files has a certain frame.
func reach(ctx context.Context, files []file, wanted func(*frame) bool) error {
	unpaid := time.Duration(0)
	for next, err := range chain(files) {
		if err != nil || wanted(next) {
			return err
		}
		if unpaid += time.Duration(len(next.body)) * time.Second / upkeepRate; unpaid > 20*time.Millisecond {
			if !sleep(ctx, unpaid) {
				return ctx.Err()
			}
			unpaid = 0
		}
	}
	return damage(files[len(files)-1].path, "its end, or the file after it, is missing")
}

// prune drops the files before a base, if they are too old or take too much room, and only once it has read that base.
// So each folder keeps its last cut. The oldest go first.
func (f *follower) prune(ctx context.Context) error {
	folders, err := list(f.Dir)
	if err != nil {
		return err
	}
	var total, oldest int64
	for _, one := range folders {
		total += sizeOf(one.files)
	}
	for _, one := range folders {
		if one.mingled {
			continue
		}
		bases, keep := one.bases(), 0
		for i, b := range bases {
			if i == 0 || f.clock.outlived(one.files[b.closes], f.Keep) || total-sizeOf(one.files[:bases[i-1].opens]) > f.MaxBytes {
				keep = i
			}
		}
		for _, b := range slices.Backward(bases[:min(keep+1, len(bases))]) {
			closing := one.files[b.closes]
			if b.opens > 0 && reach(ctx, one.files[b.opens:b.closes+1], func(f *frame) bool { return f.path == closing.path }) != nil {
				continue
			}
			for _, old := range one.files[:b.opens] {
				if err := drop(f.volume, old); errors.Is(err, errHeld) {
					break
				} else if err != nil && !os.IsNotExist(err) {
					return err
				}
				total -= old.size
			}
			if one.path == folders[len(folders)-1].path {
				oldest = closing.began.UnixMilli()
			}
			break
		}
	}
	f.Bytes.Store(total)
	f.Oldest.Store(oldest)
	f.Losses.Store(int64(max(len(folders)-1, 0)))
	return nil
}
