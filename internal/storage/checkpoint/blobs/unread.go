package blobs

import (
	"cmp"
	"errors"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// unreadTicks is the time between two tries of a file that could not be read.
const unreadTicks = 10

// ErrReadable means that a file which the Set went on without can be read again, or has gone.
var ErrReadable = errors.New("a file can be read again")

// unread is the files that a Set goes on without. They stay where they are and are tried again,
// since the error may pass, and their blobs may be the last copies.
//
// Invariant: none is needed. A number that is wrongly listed leads to ErrReadable. A file that
// is wrongly left out is found by Reopen, and is searched before its name is used.
type unread struct {
	allowed bool
	numbers []uint32
	shelf   bool  // there are more; see [disk.ShelfExtension]
	err     error // of the first
	ticks   uint32
}

// list takes each name's error and the shelf's, and returns the first unless the Set may go on.
func (u *unread) list(names []string, failures []error, shelfErr error) error {
	u.numbers, u.shelf, u.err = nil, shelfErr != nil, cmp.Or(cmp.Or(failures...), shelfErr)
	if !u.allowed {
		return u.err
	}
	for i, failure := range failures {
		if number, _ := segmentNumber(names[i]); failure != nil {
			u.numbers = append(u.numbers, number)
		}
	}
	return nil
}

// Unread returns the error of a file that the Set goes on without, if there is one. A blob that
// is not here may then be on the disk all the same.
func (p *Set) Unread() error { return p.unread.err }

// retryUnread tries those files again. The Set must be opened again to take one in.
func (p *Set) retryUnread() {
	u := &p.unread
	if u.ticks++; u.ticks%unreadTicks == 0 && u.err != nil && p.canReadMore() {
		p.readErr = cmp.Or(p.readErr, ErrReadable)
	}
}

// canReadMore tries the shelf, and one file in turn.
func (p *Set) canReadMore() bool {
	u := &p.unread
	if u.shelf {
		if moved, err := p.takeBack(); moved || err == nil {
			return true
		}
	}
	if len(u.numbers) == 0 {
		return !u.shelf
	}
	g, err := p.open(u.numbers[u.ticks/unreadTicks%uint32(len(u.numbers))], false, &p.scratch)
	if g != nil {
		_ = g.file.Close()
	}
	return err == nil
}

// takeBack gives the segments on the shelf new numbers, since theirs may have been used again.
func (p *Set) takeBack() (moved bool, err error) {
	number := uint32(none)
	isSegment := func(name string) bool {
		_, ok := segmentNumber(name)
		return ok
	}
	return disk.TakeBack(p.dir, isSegment, func() string {
		number++
		return segmentName(number)
	})
}
