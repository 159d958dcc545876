package merkle

// The store counts the work that it does, so that its owner can limit a request by
// what the request really touched. A unit is about the time to visit one key in a scan.
//
// Charges depend only on the chunks' content and on the calls made since Run began,
// never on snapshots, the allocator or the index's shape. So they are equal on all replicas.
const (
	// proofWork is for finding a chunk in the index, and verifying its path in the tree.
	proofWork = 10
	// visitWork is for finding a place in a chunk that is already proved.
	visitWork = 2

	hashedBytesPerWork  = 256
	visitedBytesPerWork = 1024
	writtenBytesPerWork = 64

	// reportEvery is a few milliseconds of work.
	reportEvery = 1 << 16
)

type meter struct {
	work, reportUpTo int64
	progress         func()
}

// StartMeter sets Work to zero. While Work then rises, progress is called every few milliseconds,
// unless it is nil. The calls stop when Work exceeds reportUpTo, which should be more than the task
// can need, so that an endless loop does not look like progress.
func (s *Store) StartMeter(progress func(), reportUpTo int64) {
	s.meter = meter{reportUpTo: reportUpTo, progress: progress}
}

// Work returns the units charged since StartMeter.
func (s *Store) Work() int64 { return s.meter.work }

// Charge adds to Work. The store calls it for every access, and its owner for other work.
func (s *Store) Charge(work int64) {
	m := &s.meter
	before := m.work
	m.work += work
	if m.work/reportEvery != before/reportEvery && m.progress != nil && uint64(m.work) <= uint64(m.reportUpTo) {
		m.progress()
	}
}

// chargeHash is for hashing a chunk, to prove it or after a change.
func (s *Store) chargeHash(size int) { s.Charge(int64(proofWork + size/hashedBytesPerWork)) }
