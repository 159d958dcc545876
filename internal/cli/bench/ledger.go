package bench

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
)

// ledger is what the controllers of one process have been told, and judges each
// new answer by it. It never blames a correct group: every rule rests only on
// answers already received, so it holds whatever other processes write and
// whenever an abandoned request lands. The one exception is a roll call on a
// majority of damaged disks: see [eras].
type ledger struct {
	// keelhaul means that lease replies' stamps are ordered like any other, and
	// that a reset announces possible loss. etcd stamps a renewal with the
	// member's own progress, and its term rises with every election.
	keelhaul bool
	first    stamp
	eras     eras

	epoch, index atomic.Int64

	locks     [1024]sync.Mutex
	setpoints []setpoint
	counters  []counter
}

// setpoint is the newest known state of one key.
type setpoint struct {
	modified int64
	// since is when the previous change was made, at the latest, if a
	// compare-and-set proved that. Otherwise it equals modified.
	since    int64
	checksum uint32
	era      uint32
}

type counter struct {
	// highest is the largest total seen; acknowledged is the largest that an add returned.
	highest, acknowledged int64
	// The final total must lie in [certain, certain+doubtful].
	certain, doubtful int64
}

func newLedger(keelhaul bool, first stamp, setpoints, counters int) *ledger {
	l := &ledger{keelhaul: keelhaul, first: first, setpoints: make([]setpoint, setpoints), counters: make([]counter, counters)}
	l.eras.first = first.epoch
	l.epoch.Store(int64(first.epoch))
	l.index.Store(first.index)
	return l
}

func wrong(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", errWrong, fmt.Sprintf(format, arguments...))
}

// era changes at each reset. What was known in one era says nothing about the next.
func (l *ledger) era(s stamp) uint32 {
	if !l.keelhaul {
		return 0
	}
	return l.eras.of(s.epoch)
}

// floor is the stamp below which no request that begins now may be answered.
func (l *ledger) floor() stamp { return stamp{uint64(l.epoch.Load()), l.index.Load()} }

func (l *ledger) stamped(floor, got stamp) error {
	if got.index < floor.index || l.keelhaul && got.epoch < floor.epoch {
		return wrong("stamp fell: epoch %d, index %d, after a reply with epoch %d, index %d", got.epoch, got.index, floor.epoch, floor.index)
	}
	raise(&l.epoch, int64(got.epoch))
	raise(&l.index, got.index)
	return nil
}

func raise(highest *atomic.Int64, value int64) {
	for old := highest.Load(); value > old && !highest.CompareAndSwap(old, value); {
		old = highest.Load()
	}
}

func (l *ledger) lock(number int) *sync.Mutex {
	lock := &l.locks[number%len(l.locks)]
	lock.Lock()
	return lock
}

// lastKnown is the index against which a compare-and-set of the setpoint is
// made: its last known change, or else the start of the run.
func (l *ledger) lastKnown(number int) int64 {
	defer l.lock(number).Unlock()
	if modified := l.setpoints[number].modified; modified != 0 {
		return modified
	}
	return l.first.index
}

// read judges the claim that a setpoint was as given at the stamp. Since a stamp
// is never below that of an earlier reply, this catches every stale read.
func (l *ledger) read(number int, key []byte, at stamp, got record) error {
	if got.modified == 0 && l.era(at) == 0 {
		return wrong("%s is missing at index %d", key, at.index)
	}
	var sum uint64
	if got.modified != 0 {
		var whole bool
		if sum, whole = checksum(key, got.value); !whole || !bytes.Equal(key, got.key) {
			return wrong("%s has a value that nobody wrote to it, at index %d", key, at.index)
		}
	}
	if got.modified > at.index {
		return wrong("%s was modified at %d, after its reply's index %d", key, got.modified, at.index)
	}
	return l.learn(number, key, at, setpoint{got.modified, got.modified, uint32(sum), l.era(at)})
}

// wrote judges an acknowledged write, made on condition that nothing changed
// after since. A plain put gives its own index for that.
func (l *ledger) wrote(number int, key, value []byte, floor, at stamp, since int64) error {
	if at.index <= floor.index {
		return wrong("a write to %s got index %d, which was in use before it began", key, at.index)
	}
	sum, _ := checksum(key, value)
	return l.learn(number, key, at, setpoint{at.index, since, uint32(sum), l.era(at)})
}

func (l *ledger) learn(number int, key []byte, at stamp, got setpoint) error {
	defer l.lock(number).Unlock()
	known := &l.setpoints[number]
	switch {
	case got.era < known.era:
	case got.era > known.era:
		*known = got
	case got.modified < known.modified && known.modified <= at.index:
		return wrong("stale read: at index %d, %s was last modified at %d, but it changed at %d", at.index, key, got.modified, known.modified)
	case got.modified == known.modified && got.checksum != known.checksum:
		return wrong("%s has two values at index %d", key, got.modified)
	case got.since < known.modified && known.modified < got.modified:
		return wrong("a compare-and-set of %s against %d won at %d, though it changed at %d", key, got.since, got.modified, known.modified)
	case known.since < got.modified && got.modified < known.modified:
		return wrong("a compare-and-set of %s against %d won at %d, though it changed at %d", key, known.since, known.modified, got.modified)
	case got.modified == known.modified:
		known.since = min(known.since, got.since)
	case got.modified > known.modified:
		*known = got
	}
	return nil
}

func (l *ledger) total(number int) int64 {
	defer l.lock(number).Unlock()
	return l.counters[number].highest
}

// doubt notes an add that may have taken effect without an acknowledgement.
func (l *ledger) doubt(number int) {
	defer l.lock(number).Unlock()
	l.counters[number].doubtful++
}

// added judges the answer to an add that began when the total was at least expected.
func (l *ledger) added(number int, key []byte, expected int64, got answer) error {
	era := l.era(got.stamp)
	defer l.lock(number).Unlock()
	known := &l.counters[number]
	switch {
	case era != 0:
		known.highest = got.total
		return nil
	case got.total <= expected:
		return wrong("an add to %s found %d, after it had reached %d", key, got.total, expected)
	case got.applied && got.total == known.acknowledged:
		return wrong("two adds to %s both made %d", key, got.total)
	case got.applied:
		known.certain++
		known.acknowledged = max(known.acknowledged, got.total)
	case got.repeated:
		known.doubtful++
	}
	known.highest = max(known.highest, got.total)
	return nil
}

// settled judges a counter's total once no add is outstanding.
func (l *ledger) settled(number int, key []byte, total int64) error {
	known := l.counters[number]
	if total < max(known.certain, known.highest) || total > known.certain+known.doubtful {
		return wrong("%s ended at %d, after %d acknowledged adds and %d of unknown outcome, and was seen at %d",
			key, total, known.certain, known.doubtful, known.highest)
	}
	return nil
}
