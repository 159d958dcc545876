package mirror

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"runtime"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// chain yields the frames of some files for as long as each follows the last. It ends with an error at damage, and without
// one at the last frame, or at a gap that the mirror knew of. What is wrong with a file's end does not count if the next goes on.
func chain(files []file) iter.Seq2[*frame, error] {
	return func(yield func(*frame, error) bool) {
		var last *frame
		var ending error
		for i, f := range files {
			before := ending
			if ending = nil; before == nil && i > 0 {
				before = f.follows(files[i-1])
			}
			for next, err := range f.frames() {
				switch {
				case err != nil:
					ending = cmp.Or(before, err)
				case last == nil && i == 0 || last != nil && bytes.Equal(next.Follows, last.sum) && sameCursor(next.From, last.To):
					if next.signer = next.Signer; len(next.Signer) == 0 && last != nil {
						next.signer = last.signer
					}
					if last, before = next, nil; !yield(next, nil) {
						return
					}
				case last != nil && next.From == nil && (before == nil || errors.Is(before, errTorn)):
					if err := missingFromBase(files[i:]); err != nil {
						yield(nil, err)
					}
					return
				default:
					yield(nil, cmp.Or(before, damage(f.path, "it does not follow what is before it")))
					return
				}
			}
			if before != nil {
				ending = before
				if errors.Is(before, errTorn) { // and this file has no sound frame
					ending = damage(f.path, "it cannot be read")
				}
			}
		}
		if ending != nil && !errors.Is(ending, errTorn) {
			yield(nil, ending)
		}
	}
}

// missingFromBase fails if some files lack one before their base closes. That may be the one which closed it.
func missingFromBase(files []file) error {
	for i := 1; i < len(files) && files[i-1].kind != closesBase; i++ {
		if err := files[i].follows(files[i-1]); err != nil {
			return err
		}
	}
	return nil
}

func (f file) follows(before file) error {
	if f.number != before.number+1 {
		return damage(f.path, "the file before it is missing")
	}
	return nil
}

// An opened frame has its piece.
type opened struct {
	*frame
	piece *pb.Piece
	err   error
}

// openAll opens frames on several cores, and yields them in order. One with an error is the last.
func openAll(frames iter.Seq2[*frame, error], reader *Reader) iter.Seq[opened] {
	return func(yield func(opened) bool) {
		var ahead []chan opened
		pass := func(left int) bool {
			for len(ahead) > left {
				next := <-ahead[0]
				if ahead = ahead[1:]; !yield(next) || next.err != nil {
					return false
				}
			}
			return true
		}
		for f, err := range frames {
			result := make(chan opened, 1)
			go func() {
				var piece *pb.Piece
				if err == nil {
					piece, err = f.open(reader)
				}
				result <- opened{f, piece, err}
			}()
			if ahead = append(ahead, result); !pass(min(runtime.GOMAXPROCS(0), 8)) {
				return
			}
		}
		pass(0)
	}
}
