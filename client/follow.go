package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

// FollowOptions may be left zero.
type FollowOptions struct {
	// OnChange gets the result of a Get: when the key is first read, and after a change. It skips values that
	// have been replaced already, and never gets one from the file. It is not called for a key that an epoch
	// may have lost: see [LastKnown.Lost]. It may use the client but not close it.
	OnChange func(Result)
	// OnError is told when a read or the file fails, or the key is lost. The follower keeps trying. The default is [slog.Warn].
	OnError func(error)
	// File is where the last known value outlives the program.
	File string
	// Refresh is the time between reads of a key that does not change, and so the usual bound
	// on its age. The default is 10 s.
	Refresh time.Duration
}

// LastKnown is what a key held when the group last answered. It may have changed since.
type LastKnown struct {
	Value []byte
	Found bool
	Stamp Stamp
	// Age says that it was current at most so long ago. It is the largest
	// Duration if the clock is behind the time in the file.
	Age time.Duration
	// Lost is whether the group no longer has the key, and a new epoch may have lost it. Age then keeps growing.
	Lost bool
}

// Follower keeps up with one key.
//
// The value always comes from a read, and a watch only says when to read. A watch's news may have waited
// in a buffer for any time, whereas a read's answer was current at some moment after it was asked for.
type Follower struct {
	client  *Client
	key     string
	options FollowOptions
	due     chan struct{}
	seen    atomic.Pointer[sighting]
	// latest is the stamp of the latest read, and deleted that of the latest deletion that a watch has shown.
	latest, deleted atomic.Pointer[Stamp]
	// refusal has ended a watch, and is for the reading goroutine to report.
	refusal atomic.Pointer[error]

	// The rest is the reading goroutine's.
	told  *Entry
	saved time.Time
	// lostIn is the latest epoch in which the key was found lost.
	lostIn    uint64
	stopWatch context.CancelFunc
}

type sighting struct {
	value       []byte
	found, lost bool
	stamp       Stamp
	asked       time.Time // zero if unknown
}

// saveEvery is for a value that has not changed, and spares flash memory.
const saveEvery = 10 * time.Minute

// Follow keeps up with a key, such as a setpoint, until the context ends or the client is closed. It returns at once.
func (c *Client) Follow(ctx context.Context, key string, options FollowOptions) *Follower {
	if options.Refresh <= 0 {
		options.Refresh = 10 * time.Second
	}
	if options.OnError == nil {
		options.OnError = func(err error) { slog.Warn("keelhaul: following", "key", key, "error", err) }
	}
	options.File = absolute(options.File)
	f := &Follower{client: c, key: key, options: options, due: make(chan struct{}, 1)}
	if options.File != "" {
		if err := f.load(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			options.OnError(err)
		}
	}
	c.mutex.Lock()
	defer c.unlock()
	if !c.closed {
		c.goroutines.Go(func() { f.read(ctx) })
	}
	return f
}

// LastKnown returns at once. It reports false if the key has never been read.
func (f *Follower) LastKnown() (LastKnown, bool) {
	seen := f.seen.Load()
	if seen == nil {
		return LastKnown{Age: math.MaxInt64}, false
	}
	// Only the wall clock counts the time that a machine was suspended.
	age := max(time.Since(seen.asked), time.Since(seen.asked.Round(0)))
	return LastKnown{bytes.Clone(seen.value), seen.found, seen.stamp, age, seen.lost}, true
}

func (f *Follower) read(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.client.life, cancel)()
	for {
		asked, pause := time.Now(), f.options.Refresh
		result, err := f.client.Get(ctx, f.key)
		if err == nil && ctx.Err() == nil {
			err = f.take(ctx, result, asked)
		}
		if ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return
		}
		if err != nil {
			f.options.OnError(err)
		}
		if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBusy) || errors.Is(err, ErrCertificate) {
			pause = min(pause, time.Second)
		}
		select {
		case <-f.due:
			if refusal := f.refusal.Swap(nil); refusal != nil && !errors.Is(*refusal, ErrClosed) {
				f.options.OnError(*refusal)
			}
		case <-time.After(pause - time.Since(asked)):
		case <-ctx.Done():
			return
		}
	}
}

func (f *Follower) take(ctx context.Context, result Result, asked time.Time) (err error) {
	if f.latest.Store(&result.Stamp); f.stopWatch == nil {
		f.watchAfter(ctx, result.Stamp)
	}
	old, seen := f.seen.Load(), &sighting{value: bytes.Clone(result.Value()), found: result.Found(), stamp: result.Stamp, asked: asked}
	if old != nil && old.found && !seen.found {
		if lost, err := f.isLost(ctx, old, result.Stamp); err != nil {
			return err
		} else if lost {
			*seen = *old
			seen.lost = true
		}
	}
	if f.seen.Store(seen); old != nil && old.lost != seen.lost {
		f.saved = time.Time{}
	}
	modified := result.Entry().Modified
	if !seen.lost && (f.told == nil || f.told.Modified != modified || !bytes.Equal(f.told.Value, seen.value)) {
		f.told, f.saved = &Entry{Value: seen.value, Modified: modified}, time.Time{}
		if f.options.OnChange != nil {
			f.options.OnChange(result)
		}
	}
	if f.options.File != "" && asked.Sub(f.saved) >= saveEvery {
		if err = replaceFile(f.options.File, seen.encode(f.key)); err == nil {
			f.saved = asked
		}
	}
	return err
}

var errKeyLost = errors.New("keelhaul: a new epoch may have lost the key, so its last known value stays")

// isLost reports whether a key that is now missing may have gone without a deletion. If so, it has the watch look for one.
func (f *Follower) isLost(ctx context.Context, seen *sighting, missing Stamp) (bool, error) {
	inDoubt := seen.lost || missing.Before(seen.stamp)
	switch deleted := f.deleted.Load(); {
	case deleted != nil && (seen.stamp.Before(*deleted) || deleted.Epoch == missing.Epoch), !inDoubt && missing.Epoch == seen.stamp.Epoch:
		return false, nil
	case seen.lost && f.lostIn == missing.Epoch:
		return true, nil
	}
	epochs, now, err := f.client.epochsAfter(ctx, seen.stamp.Epoch)
	if change := (EpochChange{seen.stamp, now, epochs}); err != nil || !inDoubt && !change.MayHaveLost(f.key, seen.stamp) {
		return false, err
	}
	for i, epoch := range slices.Backward(epochs) {
		if i == 0 || !epoch.RollCall { // History goes back across no other.
			f.watchAfter(ctx, epoch.Opened)
			break
		}
	}
	f.lostIn = missing.Epoch
	f.options.OnError(errKeyLost)
	return true, nil
}

// watchAfter replaces the watch.
func (f *Follower) watchAfter(ctx context.Context, after Stamp) {
	if f.stopWatch != nil {
		f.stopWatch()
	}
	ctx, f.stopWatch = context.WithCancel(ctx)
	f.client.goroutines.Go(func() { f.watch(ctx, after) })
}

func (f *Follower) watch(ctx context.Context, after Stamp) {
	for ; ; after = *f.latest.Load() {
		pause := time.Second
		for change, err := range f.client.Watch(ctx, Key(f.key), after) {
			if _, reset := errors.AsType[*EpochChange](err); err != nil && !reset && !errors.Is(err, ErrCompacted) && ctx.Err() == nil {
				f.refusal.Store(&err)
				pause = min(f.options.Refresh, lasting)
			}
			if n := len(change.Events); n > 0 && change.Events[n-1].Deleted {
				f.deleted.Store(&change.Stamp)
			}
			select {
			case f.due <- struct{}{}:
			default:
			}
		}
		if sleep(ctx, pause) != nil {
			return
		}
	}
}

const noKey, aValue, lostValue = 0, 1, 2

// encode makes the file, which is "CRC EPOCH INDEX UNIX_SECONDS STATE\nVALUE" in every language's client.
func (s *sighting) encode(key string) []byte {
	state := noKey
	if s.lost {
		state = lostValue
	} else if s.found {
		state = aValue
	}
	record := fmt.Sprintf("%d %d %d %d\n%s", s.stamp.Epoch, s.stamp.Index, s.asked.Unix(), state, s.value)
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE([]byte(key+record)), record)
}

func (f *Follower) load() error {
	content, err := os.ReadFile(f.options.File)
	if err != nil {
		return err
	}
	head, value, _ := bytes.Cut(content, []byte("\n"))
	seen := &sighting{value: value}
	var seconds, state int64
	_, err = fmt.Sscan(string(head), new(string), &seen.stamp.Epoch, &seen.stamp.Index, &seconds, &state)
	seen.found, seen.lost = state != noKey, state == lostValue
	if seen.asked = time.Unix(seconds, 0); err != nil || !bytes.Equal(content, seen.encode(f.key)) {
		return fmt.Errorf("keelhaul: %s is damaged, or another key's", f.options.File)
	}
	// From here on the age goes by the monotonic clock too, so it cannot fall.
	if now := time.Now(); now.Before(seen.asked) {
		seen.asked = time.Time{}
	} else {
		seen.asked = now.Add(seen.asked.Sub(now))
	}
	f.seen.Store(seen)
	return nil
}
