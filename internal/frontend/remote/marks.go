package remote

import (
	"slices"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/base/corrupt"
	"github.com/keelhaul/keelhaul/internal/frontend/lane"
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
	// ended has marks that are still in the sieve. They are taken out together, once due is set.
	ended []uint64
	due   bool
	// fresh is set if the replica must start its copy anew.
	fresh    bool
	reviewed time.Time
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
		return
	}
	if delete(m.counts, mark); len(m.ended) < mostListed {
		m.ended = append(m.ended, uint64(mark))
	} else {
		m.fresh = true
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

// news returns what the replica has yet to be told. If that is nothing it returns nil, unless the sum is wanted.
func (m *marks) news(sumWanted bool) *pb.Marks {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.fresh && !m.due && len(m.unsent) == 0 && !sumWanted {
		return nil
	}
	news := &pb.Marks{Added: m.unsent}
	if m.due {
		news.Removed, news.Added = m.prune()
	}
	if m.fresh || m.damaged || len(news.Removed)+len(news.Added) > min(len(m.counts), mostListed) {
		if news = (&pb.Marks{Fresh: true, Added: m.rebuild()}); len(news.Added) > mostListed {
			news.Added, news.Whole = nil, append([]byte(nil), m.sieve[:]...)
		}
	}
	m.fresh, m.due, m.unsent, news.Sum = false, false, nil, m.sieve.Sum()
	return news
}

// prune takes the marks that have ended out of the sieve, and returns what makes the replica's copy the same.
func (m *marks) prune() (removed, added []uint64) {
	removed, m.ended = m.ended, nil
	for _, mark := range removed {
		m.sieve.Remove(sieve.Mark(mark))
	}
	added = slices.DeleteFunc(m.unsent, func(mark uint64) bool { return m.counts[sieve.Mark(mark)] == 0 })
	for mark := range m.counts {
		if !m.sieve.Has(mark) {
			m.sieve.Add(mark)
			added = append(added, uint64(mark))
		}
	}
	m.audit()
	return removed, added
}

// rebuild returns all the marks. If one may be missing, the sieve passes every key until the process ends.
func (m *marks) rebuild() (all []uint64) {
	for mark := range m.counts {
		all = append(all, uint64(mark))
	}
	if m.audit(); m.damaged {
		all = []uint64{uint64(sieve.MarkOf("", ""))}
	}
	m.sieve, m.ended = sieve.Sieve{}, nil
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
		m.reviewed, m.due = now, len(m.ended) > 0
		m.audit()
	}
	if m.damaged {
		return corrupt.MemoryError("the table of watched keys does not add up")
	}
	return nil
}

// marksToSend has a link's first marks cross in slices if they are many. Later news wait for them, since a feed that began without
// those would lack the changes of newer watches. Once there is a feed, marks must go ahead of their watches' barriers, and so at once.
func (l *link) marksToSend(m *marks, now time.Time) *pb.Marks {
	if l.unmarked && l.lane.Unsent(lane.Marks) > 0 {
		return nil
	}
	news := m.news(l.unmarked)
	switch {
	case !l.unmarked:
	case !news.Fresh:
		news.Sliced, l.unmarked = true, false
	case news.SizeVT() <= lane.Long:
		l.unmarked = false
	default:
		parcel, _ := news.MarshalVT() // which cannot fail
		l.lane.Drop(lane.Marks)
		l.lane.Send(lane.Marks, "", parcel, now)
		return &pb.Marks{Fresh: true, Sum: new(sieve.Sieve).Sum()}
	}
	return news
}
