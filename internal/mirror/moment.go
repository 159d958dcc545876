package mirror

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
	"github.com/keelhaul/keelhaul/internal/kv/backup"
	"github.com/keelhaul/keelhaul/internal/kv/kvapi"
)

// A Moment is a cut whose files are all there, with the right checksums.
type Moment struct {
	// Time is when the mirror got it. No write that was made later is in it.
	Time         time.Time
	Epoch, Index uint64
	Keys         int64
	// Folder is where its files are.
	Folder string

	files []file
	last  *frame
	// withEndings are the frames that bear on the pairs of earlier ones.
	withEndings []*frame
}

// Unswept reports whether the group was clearing a large deletion away. Its size and its trails then lacked the rest of that.
func (m *Moment) Unswept() bool { return m.last.Unswept }

// Find returns the last cut by a time, and needs no key. Without a time it returns the last of all, unless a loss lies in
// the files. It never takes an earlier cut in the place of one that is damaged, but its error names that.
func Find(dir string, at time.Time) (*Moment, error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, err
	}
	if at.IsZero() && len(folders) > 1 {
		return nil, whichSide(folders)
	}
	chosen := folders[0]
	for _, f := range folders {
		if !f.files[0].began.After(at) {
			chosen = f
		}
	}
	switch moment, err := chosen.find(at); {
	case err == nil:
		return moment, nil
	case moment != nil:
		return nil, fmt.Errorf("%w\nThe last time before that which can be had is %s", err, Time(moment.Time))
	case len(folders) > 1:
		return nil, fmt.Errorf("%w\n%w", err, whichSide(folders))
	default:
		return nil, err
	}
}

func whichSide(folders []folder) error {
	var text strings.Builder
	text.WriteString("the group may have lost data while it was mirrored, so say which side of that you mean:")
	for i, f := range folders {
		side := "before the loss"
		if i == len(folders)-1 {
			side = "after it"
		}
		if moment, _ := f.find(time.Time{}); moment != nil {
			fmt.Fprintf(&text, "\n  --at %s   %s: %d keys, in epoch %d", Time(moment.Time), side, moment.Keys, moment.Epoch)
		} else {
			fmt.Fprintf(&text, "\n  (%s, %s has no whole cut)", side, f.path)
		}
	}
	return errors.New(text.String())
}

// find returns the best cut that there is, and an error unless that is the one that was asked for.
func (f folder) find(at time.Time) (_ *Moment, failure error) {
	bases := f.bases()
	for _, b := range slices.Backward(bases) {
		if !at.IsZero() && f.files[b.closes].began.After(at) {
			continue
		}
		moment, err := f.lastCut(b, at)
		if err == nil && moment == nil {
			err = damage(f.files[b.opens].path, "the end of its base is missing")
		}
		if failure = cmp.Or(failure, err); moment != nil {
			return moment, failure
		}
	}
	switch {
	case failure != nil:
		return nil, failure
	case len(bases) > 0:
		return nil, fmt.Errorf("the first time that can be had in %s is %s", f.path, Time(f.files[bases[0].closes].began))
	case f.files[0].kind != opensBase:
		return nil, damage(f.files[0].path, "the files before it are missing")
	}
	return nil, cmp.Or(missingFromBase(f.files), fmt.Errorf("%s has no whole cut, since its first base was not finished", f.path))
}

// lastCut reads on from a base.
func (f folder) lastCut(b base, at time.Time) (moment *Moment, _ error) {
	files, closed := f.files[b.opens:], false
	var withEndings []*frame
	for next, err := range chain(files) {
		if err != nil {
			return moment, err
		}
		if !at.IsZero() && next.time().After(at) {
			return moment, nil
		}
		if next.HasEndings {
			withEndings = append(withEndings, next)
		}
		if closed = closed || next.path == f.files[b.closes].path; closed && next.Cut {
			moment = &Moment{next.time(), next.To.GetEpoch(), next.To.GetIndex(), next.Keys, f.path, files, next, withEndings}
			if moment.Time.Equal(at) {
				return moment, nil
			}
		}
	}
	return moment, nil
}

// pieces yields those from the start of the base to the cut, or ends with an error.
func (m *Moment) pieces(identities []age.Identity) iter.Seq[opened] {
	return openAll(func(yield func(*frame, error) bool) {
		for next, err := range chain(m.files) {
			if !yield(next, err) || err != nil || bytes.Equal(next.sum, m.last.sum) {
				return
			}
		}
		yield(nil, damage(m.Folder, "the files have changed since they were checked"))
	}, identities)
}

// Pages returns the cut as a backup, in which a key may come many times. It checks that each piece is as the group
// sent it, that none is missing, and that the leases and producers have the group's sums.
func (m *Moment) Pages(identities []age.Identity) backup.Pages {
	return func(yield func(*pb.Page, error) bool) {
		var state replay
		for _, f := range m.withEndings {
			piece, err := f.open(identities)
			if err != nil {
				yield(nil, err)
				return
			}
			state.endings = append(state.endings, piece.Endings...)
		}
		for next := range m.pieces(identities) {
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
func (m *Moment) Verify(identities []age.Identity) (*backup.Verified, error) {
	if m.Unswept() {
		return backup.Recount(m.Pages(identities))
	}
	verified, err := backup.VerifyPages(m.Pages(identities))
	if err == nil && verified.Bytes != verified.DataBytes {
		return nil, damage(m.Folder, "the cut has %d bytes, and the group had %d", verified.Bytes, verified.DataBytes)
	}
	return verified, err
}

// A Span is a stretch of time in which any cut can be had, or else some damage.
type Span struct {
	Folder      string
	First, Last time.Time
	// Keys is as of the last cut.
	Keys   int64
	Damage error
}

// Survey reads every file, and needs no key.
func Survey(dir string) (spans []Span, _ error) {
	folders, err := listSome(dir)
	for _, f := range folders {
		bases, reached := f.bases(), time.Time{}
		for _, b := range bases {
			first := f.files[b.closes].began
			if !first.After(reached) {
				continue
			}
			moment, err := f.lastCut(b, time.Time{})
			if moment != nil {
				spans, reached = append(spans, Span{Folder: f.path, First: first, Last: moment.Time, Keys: moment.Keys}), moment.Time
			}
			if err != nil {
				spans = append(spans, Span{Folder: f.path, Damage: err})
			}
		}
		if len(bases) == 0 {
			_, err := f.find(time.Time{})
			spans = append(spans, Span{Folder: f.path, Damage: err})
		}
	}
	return spans, err
}
