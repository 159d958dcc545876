package dock

import (
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/frontend/access"
	"github.com/keelhaul/keelhaul/internal/frontend/sieve"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

const (
	sieveBytes = len(sieve.Sieve{})
	// Entries that arrive beyond these limits are dropped, and so are the events of one that keeps
	// more than maxKeptBytes. The gateway reads them from history, as fast as its link allows.
	maxEntries, maxEntriesBytes, maxKeptBytes = 4096, 32 << 20, 4 << 20
	// A piece takes in the next entry until it has joinedBytes.
	joinedBytes = 16 << 10
)

var errSieve = status.Error(codes.DataLoss, "the replica's copy of the sieve differs from the gateway's")

// A feed turns the replica's changes into pieces for one gateway. Entries with nothing for it join into a piece of 40 bytes.
//
// Invariant: a piece has every event of its revisions whose key was marked when the entry came, and may be read.
// Restored: the sieve is checked against the gateway's sum after each use, and a link ends if they differ.
type feed struct {
	// sieve is nil until the gateway has chosen this link.
	sieve *sieve.Sieve
	sum   uint64
	// pieces wait for a message. The last ends at latest, and events says whether any has one.
	pieces [][]byte
	latest kvapi.Changes
	events bool
	// awaited is an index that the gateway has been told, and expects the feed to reach.
	awaited uint64
	// barriers are the replies that have told it so. They go behind the entries that came before them.
	barriers []*pb.Outcome
	delivery

	// The backend's goroutine shares the rest.
	mutex     sync.Mutex
	listening bool
	entries   [][]byte
	bytes     int
	// offered is when the first of the entries came.
	offered time.Time
}

func (f *feed) mark(marks *pb.Marks) error {
	if f.sieve == nil {
		f.sieve = new(sieve.Sieve)
	}
	f.sieve.Follow(marks.Fresh, marks.Whole, marks.Removed, marks.Added)
	if f.sum = marks.Sum; f.sieve.Sum() != f.sum {
		return errSieve
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.listening = !f.sieve.Empty()
	return nil
}

// offer reports whether it has taken an entry's changes.
func (f *feed) offer(entry []byte) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.listening || len(f.entries) >= maxEntries || f.bytes >= maxEntriesBytes {
		return false
	}
	if len(f.entries) == 0 {
		f.offered = time.Now()
	}
	f.entries, f.bytes = append(f.entries, entry), f.bytes+len(entry)
	return true
}

// sift makes pieces of the entries that have come, and reports whether the gateway needs them now.
func (f *feed) sift(caller *access.Caller) (urgent bool, _ error) {
	f.mutex.Lock()
	entries := f.entries
	f.entries, f.bytes, f.since = nil, 0, f.offered
	f.mutex.Unlock()
	if len(entries) > 0 {
		readable := caller.Readable()
		for _, entry := range entries {
			f.add(entry, func(key []byte) bool { return f.sieve.Passes(key) && readable(key) })
		}
		if f.sieve.Sum() != f.sum {
			return false, errSieve
		} else if caller.Err() != nil {
			f.pieces, f.events = nil, false
		}
	}
	return f.events || len(f.pieces) > 1 || len(f.pieces) > 0 && f.awaited != 0 && f.latest.Last >= f.awaited, nil
}

// add leaves a gap if the entry is damaged.
func (f *feed) add(entry []byte, passes func(key []byte) bool) {
	span, body, err := kvapi.OpenChanges(entry)
	var kept []byte
	for in := (kvapi.Reader{Rest: body}); in.More() && len(kept) <= maxKeptBytes; {
		if rest := in.Rest; passes(kvapi.ReadChange(&in).Key) {
			kept = append(kept, rest[:len(rest)-len(in.Rest)]...)
		}
	}
	if len(kept) > maxKeptBytes {
		kept, span.First = nil, span.Last+1
	}
	urgent := len(kept) > 0 || span.First > span.Last
	piece, replaces := span.AppendFooter(kept), false
	if last := len(f.pieces) - 1; last >= 0 && len(f.pieces[last]) < joinedBytes {
		if before, earlier, err := kvapi.OpenChanges(f.pieces[last]); err == nil && leadsTo(before, span) {
			span.First = before.First
			piece, replaces = span.AppendFooter(append(earlier[:len(earlier):len(earlier)], kept...)), true
		}
	}
	// The check comes second, so that no damage gets a fresh checksum.
	if _, _, again := kvapi.OpenChanges(entry); err != nil || again != nil {
		return
	}
	if replaces {
		f.pieces = f.pieces[:len(f.pieces)-1]
	}
	f.pieces, f.latest, f.events = append(f.pieces, piece), span, f.events || urgent
}

// leadsTo reports whether two runs of revisions are one. Changes without a revision stand for a gap.
func leadsTo(before, after kvapi.Changes) bool {
	return before.Epoch == after.Epoch && before.First <= before.Last && after.First <= after.Last && before.Last+1 == after.First
}
