package server

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// leastProcessors is what Go is given even on fewer cores: see shareCores.
	leastProcessors = 4
	// Cores are short if a busy process loses shortShare of them to other programs and to the kernel. If it loses
	// starvedShare, a thread that waited its turn might make a heartbeat late.
	shortShare, starvedShare = 0.25, 0.6
	// Thrift begins once seconds with short cores outnumber the others by thriftSeconds, and ends likewise.
	thriftSeconds = 3
)

// thrift trades a few milliseconds of each request for fewer wake-ups, while a small machine's cores are short.
// On a virtual machine the network can take half of them. Go then gets no spare processors, a thread that wakes
// preempts nobody, and rounds are longer. See journal/speed/thrift-when-cores-are-short.md.
//
// Invariant: none is needed, since only speed depends on it.
// Restored: each review bounds the score, and the choice follows that within thriftSeconds.
type thrift struct {
	on     atomic.Bool
	score  int
	last   usage
	readAt time.Duration
}

// review reads the usage once a second, and acts on it.
func (t *thrift) review(now time.Duration, read func() usage) {
	span := (now - t.readAt).Abs().Seconds()
	if span < 1 {
		return
	}
	u, step := read(), -1
	if busy, others := u.since(t.last, span); busy && others >= shortShare && others < starvedShare && u.cores < leastProcessors {
		step = 1
	}
	t.last, t.readAt, t.score = u, now, min(max(t.score+step, 0), thriftSeconds)
	on := t.score == thriftSeconds || t.score > 0 && t.on.Load()
	if was := t.on.Swap(on); !on && !was {
		return
	}
	processors := leastProcessors
	if batchThreads(on); on {
		processors = max(u.cores, 2)
	}
	if u.cores < leastProcessors && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processors)
	}
}
