package listener

import (
	"os"
	"sync"
	"time"
)

// idleness gives handshakes a lower priority than all other work of the process, for which Go has no word.
// See journal/clients/handshakes-take-the-time-that-is-left.md.
//
// The runtime looks for the network's events when a processor has nothing left to run, and otherwise only about every
// 10 ms. So a goroutine that waits for a byte which it has written itself goes on at once if there is time to spare. If there
// is none it goes on after that look, which keeps a small share for newcomers however busy the others are.
// On a small machine Go has more processors than there are cores, so the thread also gives way in the kernel.
//
// Restored: each wait has a deadline, and a time that is too far off only causes another.
type idleness struct {
	mutex sync.Mutex
	// The pipe is nil while it cannot be opened, and then nobody waits.
	out, in *os.File
	// Handshakes may begin steps until then.
	until time.Time
}

const (
	// After a wait they have quantum, or 1/leastShare of the wait if that is more.
	quantum, leastShare = 500 * time.Microsecond, 6
	longestIdleWait     = 30 * time.Millisecond
)

func (i *idleness) await() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	began := time.Now()
	if left := i.until.Sub(began); left > 0 && left <= longestIdleWait/leastShare {
		return
	}
	yieldCore()
	if i.out == nil {
		if i.out, i.in, _ = os.Pipe(); i.out == nil {
			return
		}
	}
	raw, err := i.out.SyscallConn()
	if err == nil {
		err = i.out.SetReadDeadline(began.Add(longestIdleWait))
	}
	var token [1]byte
	if written := false; err == nil {
		err = raw.Read(func(uintptr) (done bool) {
			if done, written = written, true; !done {
				_, _ = i.in.Write(token[:]) // then the deadline ends the wait
			}
			return done
		})
	}
	if err == nil {
		_, err = i.out.Read(token[:])
	}
	if err != nil {
		i.close()
	}
	i.until = time.Now().Add(max(quantum, min(time.Since(began), longestIdleWait)/leastShare))
}

// close needs the mutex, unless nobody waits.
func (i *idleness) close() {
	if i.out != nil {
		i.out.Close()
		i.in.Close()
		i.out, i.in = nil, nil
	}
}
