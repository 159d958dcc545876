package mirror

import (
	"bytes"
	"iter"
	"slices"
	"time"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Group is the id of the group whose cut it is.
func (m *Moment) Group() uint64 { return m.last.Group }

// later yields the frames after a cut, up to the end of its folder or a gap. It ends with an error at damage.
func (m *Moment) later() iter.Seq2[*frame, error] {
	return func(yield func(*frame, error) bool) {
		passed, files := false, m.files
		if now, _ := listFiles(m.Folder); !m.mingled { // The mirror may have gone on since the cut was found.
			files = slices.Concat(files, folder{files: now}.from(files[len(files)-1].number+1))
		}
		for next, err := range chain(files) {
			if (passed || err != nil) && !yield(next, err) || err != nil {
				return
			}
			passed = passed || bytes.Equal(next.sum, m.last.sum)
		}
	}
}

// Reaching returns the stamp of the first later cut that has every write which was confirmed by a time.
// There is none if the files end before that, or have a gap or damage.
func (m *Moment) Reaching(at time.Time) (epoch, index uint64, found bool) {
	for next, err := range m.later() {
		if err == nil && next.Cut && !next.asked().Before(at) {
			return next.To.GetEpoch(), next.To.GetIndex(), true
		}
	}
	return 0, 0, false
}

// Changes yields the pieces of changes after a cut, up to the end of its folder or a gap. Those up to any
// later cut name every key that has changed since, but for those that their endings delete.
func (m *Moment) Changes(reader *Reader) iter.Seq2[*pb.Piece, error] {
	return func(yield func(*pb.Piece, error) bool) {
		for next := range openAll(m.later(), reader) {
			if !next.piece.GetScan() && !yield(next.piece, next.err) {
				return
			}
		}
	}
}
