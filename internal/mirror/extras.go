package mirror

import (
	"bytes"
	"slices"

	"filippo.io/age"
)

// Revocations returns the last signed list that can be read in each folder. A revocation is never taken back
// by going to an earlier cut, so these are not of any moment. A group merges them.
func Revocations(dir string, identities []age.Identity) (lists [][]byte, _ error) {
	folders, err := listSome(dir)
	if err != nil {
		return nil, err
	}
	for _, f := range folders {
		// Each base begins with the list, so the search ends at the last one that can be read.
		for _, one := range slices.Backward(f.files) {
			var last *frame
			complete := false
			for next, err := range one.frames() {
				if complete = complete || err == nil && one.kind == opensBase; err == nil && next.HasRevocations {
					last = next
				}
			}
			if last != nil {
				piece, err := last.open(identities)
				if err != nil {
					return lists, err
				}
				lists = append(lists, piece.Cut.GetRevocations())
			}
			if last != nil || complete {
				break
			}
		}
	}
	return slices.CompactFunc(lists, bytes.Equal), nil
}
