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
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2/maybe"
)

// FollowOptions may be left zero.
type FollowOptions struct {
	// OnChange gets the result of a Get: when the key is first read, and after a change. It skips values that
	// have been replaced already, and never gets one from the file. It may use the client but not close it.
	OnChange func(Result)
	// OnError is told when a read or the file fails. The follower keeps trying. The default is [slog.Warn].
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
}

type sighting struct {
	value []byte
	found bool
	stamp Stamp
	asked time.Time // zero if unknown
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
	return LastKnown{bytes.Clone(seen.value), seen.found, seen.stamp, age}, true
}

func (f *Follower) read(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(f.client.life, cancel)()
	var told *Entry
	var saved time.Time
	for {
		asked, pause := time.Now(), f.options.Refresh
		result, err := f.client.Get(ctx, f.key)
		if ctx.Err() != nil || errors.Is(err, ErrClosed) {
			return
		}
		if err == nil {
			seen := &sighting{bytes.Clone(result.Value()), result.Found(), result.Stamp, asked}
			f.seen.Store(seen)
			if told == nil {
				f.client.goroutines.Go(func() { f.watch(ctx) })
			}
			if modified := result.Entry().Modified; told == nil || told.Modified != modified || !bytes.Equal(told.Value, seen.value) {
				told, saved = &Entry{Value: seen.value, Modified: modified}, time.Time{}
				if f.options.OnChange != nil {
					f.options.OnChange(result)
				}
			}
			if f.options.File != "" && asked.Sub(saved) >= saveEvery {
				if err = maybe.WriteFile(f.options.File, seen.encode(f.key), 0o600); err == nil {
					saved = asked
				}
			}
		}
		if err != nil {
			f.options.OnError(err)
		}
		if errors.Is(err, ErrUnavailable) || errors.Is(err, ErrBusy) {
			pause = min(pause, time.Second)
		}
		select {
		case <-f.due:
		case <-time.After(pause - time.Since(asked)):
		case <-ctx.Done():
			return
		}
	}
}

func (f *Follower) watch(ctx context.Context) {
	for {
		pause := time.Second
		for _, err := range f.client.Watch(ctx, Key(f.key), f.seen.Load().stamp) {
			if _, reset := errors.AsType[*EpochChange](err); err != nil && !reset && !errors.Is(err, ErrCompacted) {
				pause = f.options.Refresh // It is refused, and the reads go on alone.
				break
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

// encode makes the file, which is "CRC EPOCH INDEX UNIX_SECONDS FOUND\nVALUE" in every language's client.
func (s *sighting) encode(key string) []byte {
	found := 0
	if s.found {
		found = 1
	}
	record := fmt.Sprintf("%d %d %d %d\n%s", s.stamp.Epoch, s.stamp.Index, s.asked.Unix(), found, s.value)
	return fmt.Appendf(nil, "%08x %s", crc32.ChecksumIEEE([]byte(key+record)), record)
}

func (f *Follower) load() error {
	content, err := os.ReadFile(f.options.File)
	if err != nil {
		return err
	}
	head, value, _ := bytes.Cut(content, []byte("\n"))
	seen := &sighting{value: value}
	var seconds int64
	_, err = fmt.Sscan(string(head), new(string), &seen.stamp.Epoch, &seen.stamp.Index, &seconds, &seen.found)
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
