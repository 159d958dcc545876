package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A Moment is a cut whose files are all there, with the right checksums.
type Moment struct {
	// It has every write that was confirmed before Asked, and none that was made after Time. Both are by the mirror's clock.
	Time, Asked  time.Time
	Epoch, Index uint64
	Keys         int64
	// Folder is where its files are.
	Folder string

	files []file
	// mingled is as in its folder.
	mingled bool
	last    *frame
	// withEndings are the frames that bear on the pairs of earlier ones.
	withEndings []*frame
}

// Stamp names the cut whatever any clock showed: see [ParseStamp].
func (m *Moment) Stamp() string { return fmt.Sprintf("%d/%d", m.Epoch, m.Index) }

// ParseStamp reads EPOCH/INDEX.
func ParseStamp(text string) (epoch, index uint64, ok bool) {
	first, second, _ := strings.Cut(text, "/")
	epoch, ofFirst := strconv.ParseUint(first, 10, 64)
	index, ofSecond := strconv.ParseUint(second, 10, 64)
	return epoch, index, ofFirst == nil && ofSecond == nil
}

// Unswept reports whether the group was clearing a large deletion away. Its size and its trails then lacked the rest of that.
func (m *Moment) Unswept() bool { return m.last.Unswept }

// Keys is how messages give the size of a cut. The group counts the keys of a large deletion until it has cleared them away.
func Keys(count int64, unswept bool) string {
	if unswept {
		return fmt.Sprintf("at most %d keys (a large deletion was under way)", count)
	}
	return fmt.Sprintf("%d keys", count)
}

// pieces yields those from the start of the base to the cut, or ends with an error.
func (m *Moment) pieces(reader *Reader) iter.Seq[opened] {
	return openAll(func(yield func(*frame, error) bool) {
		for next, err := range chain(m.files) {
			if !yield(next, err) || err != nil || bytes.Equal(next.sum, m.last.sum) {
				return
			}
		}
		yield(nil, damage(m.Folder, "the files have changed since they were checked"))
	}, reader)
}

// Pages returns the cut as a backup, in which a key may come many times. It checks that each piece is as the group
// sent it, that none is missing, and that the leases and producers have the group's sums.
func (m *Moment) Pages(reader *Reader) backup.Pages {
	return func(yield func(*pb.Page, error) bool) {
		var state replay
		for _, f := range m.withEndings {
			piece, err := f.open(reader)
			if err != nil {
				yield(nil, err)
				return
			}
			state.endings = append(state.endings, piece.Endings...)
		}
		for next := range m.pieces(reader) {
			page, err := state.add(next, m.last.sum)
			if err != nil && !state.lastGood.IsZero() && errors.Is(err, ErrDamaged) {
				err = fmt.Errorf("%w\nThe last time before that which can be had is %s", err, Time(state.lastGood))
			}
			if !yield(page, err) || err != nil {
				return
			}
		}
	}
}

// replay is what a reader knows of the pieces so far.
type replay struct {
	ledger ledger
	// endings are all up to the last piece.
	endings []*pb.Ending
	// scanned is where the base has got to.
	scanned  []byte
	whole    bool
	lastGood time.Time
}

func (r *replay) add(next opened, last []byte) (*pb.Page, error) {
	if next.err != nil {
		return nil, next.err
	}
	piece, page := next.piece, &pb.Page{Kvs: next.piece.Kvs}
	if piece.Scan && !r.whole {
		if !bytes.Equal(piece.ScanFrom, r.scanned) {
			return nil, damage(next.path, "a part of the base is missing")
		}
		r.scanned, r.whole = piece.ScanTo, len(piece.ScanTo) == 0
	} else if piece.Scan {
		page.Kvs = nil // A later base says nothing new.
	}
	r.dropEnded(page.Kvs)
	if piece.Cut != nil && !r.ledger.take(piece.Cut) {
		return nil, damage(next.path, "its leases or producers are not the group's")
	}
	if piece.Cut != nil && r.whole {
		r.lastGood = next.time()
	}
	if !bytes.Equal(next.sum, last) {
		return page, nil
	}
	if !r.whole || piece.Cut.GetSummary() == nil {
		return nil, damage(next.path, "it is no whole cut")
	}
	r.ledger.fill(page)
	page.Audited, page.Summary = piece.Cut.Audited, piece.Cut.Summary
	page.Summary.Taken, page.Summary.Group = next.time().Unix(), next.Group
	return page, nil
}

// dropEnded turns the pairs that an ending deletes into deletions. Most endings bear on few pieces.
func (r *replay) dropEnded(pairs []*pb.KeyValue) {
	if len(pairs) == 0 || len(r.endings) == 0 {
		return
	}
	byKey := func(a, b *pb.KeyValue) int { return bytes.Compare(a.Key, b.Key) }
	first, last, leases := slices.MinFunc(pairs, byKey).Key, slices.MaxFunc(pairs, byKey).Key, map[int64]bool{}
	for _, pair := range pairs {
		leases[pair.Lease] = true
	}
	for _, e := range r.endings {
		if e.Lease != 0 && !leases[e.Lease] || e.Lease == 0 && (bytes.Compare(last, e.Key) < 0 || bytes.Compare(first, e.Key) > 0 && !kvapi.InRange(first, e.Key, e.RangeEnd)) {
			continue
		}
		for i, pair := range pairs {
			if pair.ModRevision <= e.Revision && (e.Lease != 0 && pair.Lease == e.Lease || e.Lease == 0 && kvapi.InRange(pair.Key, e.Key, e.RangeEnd)) {
				pairs[i] = &pb.KeyValue{Key: pair.Key}
			}
		}
	}
}

// Verify is [backup.VerifyPages]. A cut's size must be just what the group had counted, unless that was clearing keys away.
func (m *Moment) Verify(reader *Reader) (*backup.Verified, error) {
	if m.Unswept() {
		return backup.Recount(m.Pages(reader))
	}
	verified, err := backup.VerifyPages(m.Pages(reader))
	if err == nil && verified.Bytes != verified.DataBytes {
		return nil, damage(m.Folder, "the cut has %d bytes, and the group had %d", verified.Bytes, verified.DataBytes)
	}
	return verified, err
}
