package disk

import (
	"sync"
	"time"
)

const (
	// pacedRate is nine tenths of the bytes that the slowest recommended disk writes in a second.
	pacedRate = 36 << 20
	// pacedBurst is how much unused time may be made up for at once, and the longest that one part of a write waits.
	pacedBurst = 15 * time.Millisecond
	// logMemory is for how long the log's writes count.
	logMemory = 250 * time.Millisecond
)

// A Pacer keeps a disk's time for the log. A disk that is throttled, or has a small buffer, takes a burst at
// once, and then makes every write wait. So while the log is being written, [WriteGently] gets only what the log
// leaves of a slow disk's rate. A log that itself takes over two fifths of that needs a faster disk, and paces nothing.
//
// Invariant: none is needed. Each time is clamped to near the present before it is used.
type Pacer struct {
	mu sync.Mutex
	// free is when a slow disk would have written it all, and logFree when two fifths of one would have written the log.
	free, logFree time.Time
	logged        time.Time
	hurried       bool
}

// Log is [Direct] for the files that requests wait for.
func (p *Pacer) Log(path string) Dir { return newOSDir(path, true, p) }

// Background is [OS] for the files that are written gently.
func (p *Pacer) Background(path string) Dir { return newOSDir(path, false, p) }

// Hurry says whether the writer of a directory is so far behind that its Pacer, if it has one, must not hold it back.
func Hurry(dir Dir, hurried bool) {
	if real, ok := unwrapped(dir).(osDir); ok && real.pacer != nil {
		real.pacer.mu.Lock()
		defer real.pacer.mu.Unlock()
		real.pacer.hurried = hurried
	}
}

// charge counts a write, and returns how long it should wait. The Pacer may be nil.
func (p *Pacer) charge(bytes int, log bool) (wait time.Duration) {
	if p == nil {
		return 0
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now, cost := time.Now(), time.Duration(bytes)*time.Second/pacedRate
	wait = min(max(p.free.Sub(now), -pacedBurst), pacedBurst)
	p.free = now.Add(wait + cost)
	logBehind := min(max(p.logFree.Sub(now), 0), 2*logMemory)
	if log {
		p.logged, p.logFree = now, now.Add(logBehind+cost*5/2)
	}
	if log || p.hurried || logBehind > logMemory || now.Sub(p.logged).Abs() > logMemory {
		return 0
	}
	return wait
}

// WriteGently is WriteAt for bytes that no request waits for. It gives the device a little of them at a time, when
// the file's [Pacer] allows, and waits for that. So a write of the log queues behind a few milliseconds of them.
// They still need a Sync.
func WriteGently(file File, data []byte, offset int64) error {
	real, ok := underlying(file)
	for ok {
		size := min(bulk-offset%bulk, int64(len(data)))
		if time.Sleep(real.pacer.charge(int(size), false)); size == int64(len(data)) {
			break
		}
		if _, err := file.WriteAt(data[:size], offset); err != nil {
			return err
		}
		if err := writeOut(real.file, offset, size); err != nil {
			return classify(err)
		}
		data, offset = data[size:], offset+size
	}
	_, err := file.WriteAt(data, offset)
	return err
}
