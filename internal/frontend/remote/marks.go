package remote

import (
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/sieve"
)

const (
	// rebuildInterval is how often the marks are audited, and those that have ended are taken out of the sieve.
	rebuildInterval = 5 * time.Second
	// Beyond mostListed marks, the sieve itself is shorter than their list.
	mostListed = len(sieve.Sieve{}) / 8
)

// marks counts the watches of each mark, and tells the replica of them.
//
// Invariant: the replica's sieve, with the marks that it has yet to be sent, has every mark that is counted.
// Restored: the replica checks its copy against the sum of this one, and each link starts from the counts.
// The broker audits its watches against those, and counts that do not match their own sum end the process.
type marks struct {
	mutex  sync.Mutex
	counts map[sieve.Mark]int
	// sum is of the counts. damaged is set once they have been found to differ.
	sum     uint64
	damaged bool
	// sieve has the marks that have been sent, and those that are unsent.
	sieve  sieve.Sieve
	unsent []uint64
	// fresh is set if the replica must start its copy anew, and loose if this one has marks that have ended.
	fresh, loose bool
	reviewed     time.Time
}

func weight(mark sieve.Mark) uint64 { return checksum.OfNumbers(uint64(mark)) }

// Mark implements [backend.Remote].
func (m *marks) Mark(start, end string) {
	mark := sieve.MarkOf(start, end)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.counts == nil {
		m.counts = map[sieve.Mark]int{}
	}
	m.sum += weight(mark)
	if m.counts[mark]++; m.counts[mark] > 1 {
		return
	}
	if m.sieve.Add(mark); len(m.unsent) < mostListed {
		m.unsent = append(m.unsent, uint64(mark))
	} else {
		m.fresh = true
	}
}

// Unmark implements [backend.Remote].
func (m *marks) Unmark(start, end string) {
	mark := sieve.MarkOf(start, end)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sum -= weight(mark)
	if m.counts[mark] > 1 {
		m.counts[mark]--
	} else {
		delete(m.counts, mark)
		m.loose = true
	}
}

// Marked implements [backend.Remote].
func (m *marks) Marked(start, end string) bool {
	mark := sieve.MarkOf(start, end)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts[mark] > 0 && m.sieve.Has(mark) && !m.damaged
}

// startOver is for a new link.
func (m *marks) startOver() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fresh = true
}

// news returns what the replica has yet to be told, or nil.
func (m *marks) news() *pb.Marks {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.fresh && len(m.unsent) == 0 {
		return nil
	}
	news := &pb.Marks{Fresh: m.fresh, Added: m.unsent}
	if m.fresh {
		if news.Added = m.rebuild(); len(news.Added) > mostListed {
			news.Added, news.Whole = nil, append([]byte(nil), m.sieve[:]...)
		}
	}
	m.fresh, m.unsent, news.Sum = false, nil, m.sieve.Sum()
	return news
}

// rebuild returns all the marks. If one may be missing, the sieve passes every key until the process ends.
func (m *marks) rebuild() (all []uint64) {
	for mark := range m.counts {
		all = append(all, uint64(mark))
	}
	if m.audit(); m.damaged {
		all = []uint64{uint64(sieve.MarkOf("", ""))}
	}
	m.sieve, m.loose = sieve.Sieve{}, false
	for _, mark := range all {
		m.sieve.Add(sieve.Mark(mark))
	}
	return all
}

func (m *marks) audit() {
	var sum uint64
	for mark, count := range m.counts {
		sum += weight(mark) * uint64(count)
	}
	m.damaged = m.damaged || sum != m.sum
}

func (m *marks) review(now time.Time) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.reviewed).Abs() >= rebuildInterval {
		m.reviewed, m.fresh = now, m.fresh || m.loose
		m.audit()
	}
	if m.damaged {
		return corrupt.MemoryError("the table of watched keys does not add up")
	}
	return nil
}
