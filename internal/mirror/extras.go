package mirror

import (
	"bytes"
	"errors"
	"slices"
)

// Revocations returns the last signed list that can be read in each folder, and an error if a folder may have a later one.
// A revocation is never taken back by going to an earlier cut, so these are not of any moment. A group merges them.
func Revocations(dir string, reader *Reader) (lists [][]byte, unread error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, err
	}
	for _, f := range folders {
		last, err := f.lastList()
		if unread = errors.Join(unread, err); last == nil {
			continue
		}
		if piece, err := last.open(reader); err != nil {
			unread = errors.Join(unread, err)
		} else {
			lists = append(lists, piece.Cut.GetRevocations())
		}
	}
	return slices.CompactFunc(lists, bytes.Equal), unread
}

// lastList returns the last frame that has a list, or nil, and an error unless all that came after it can be read.
// Each base begins with the list, if the group has one, so nothing before a base counts.
func (f folder) lastList() (*frame, error) {
	for i, one := range slices.Backward(f.files) {
		if one.kind == opensBase {
			if last, err := lastListIn(f.files[i:]); err == nil {
				return last, nil
			}
			break
		}
	}
	// There is damage, which counts for nothing if a list comes after it.
	for i, one := range slices.Backward(f.files) {
		for next, err := range one.frames() {
			if err == nil && (next.HasRevocations || one.kind == opensBase) {
				return lastListIn(f.files[i:])
			}
		}
	}
	return nil, damage(f.path, "it has no base that can be read")
}

// lastListIn stops at the first damage.
func lastListIn(files []file) (last *frame, _ error) {
	for next, err := range chain(files) {
		if err != nil {
			return last, err
		} else if next.HasRevocations {
			last = next
		}
	}
	return last, nil
}
