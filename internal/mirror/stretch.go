package mirror

import (
	"cmp"
	"fmt"
	"iter"
	"time"
)

// A stretch has the cuts that are read from one base: those until the next base is whole.
type stretch struct {
	folder
	base
	// ends is the place of the first file that is not its own.
	ends int
}

// stretchesOf returns those of some folders, in order.
func stretchesOf(folders ...folder) (all []stretch) {
	for _, f := range folders {
		for i, b := range f.bases() {
			if i > 0 {
				all[len(all)-1].ends = b.closes
			}
			all = append(all, stretch{f, b, len(f.files)})
		}
	}
	return all
}

// begins is the time of its first cut.
func (s stretch) begins() time.Time { return s.files[s.closes].began }

// cuts yields at least one, or else an error. It ends with an error at damage.
func (s stretch) cuts() iter.Seq2[*Moment, error] {
	return func(yield func(*Moment, error) bool) {
		// The next base's last file shows whether the end of this stretch is there.
		files, closed := s.files[s.opens:min(s.ends+1, len(s.files))], false
		var withEndings []*frame
		for next, err := range chain(files) {
			if err != nil {
				yield(nil, err)
				return
			}
			if s.ends < len(s.files) && next.path == s.files[s.ends].path {
				return
			}
			if next.HasEndings {
				withEndings = append(withEndings, next)
			}
			if closed = closed || next.path == s.files[s.closes].path; closed && next.Cut &&
				!yield(&Moment{next.time(), next.asked(), next.To.GetEpoch(), next.To.GetIndex(), next.Keys, s.path, s.files[s.opens:], s.mingled, next, withEndings}, nil) {
				return
			}
		}
		if !closed {
			yield(nil, damage(s.files[s.opens].path, "the end of its base is missing"))
		}
	}
}

func (s stretch) firstCut() (*Moment, error) {
	next, stop := iter.Pull2(s.cuts())
	defer stop()
	cut, err, _ := next()
	return cut, err
}

// lastCut returns the last that can be had, and an error unless that is the last of all.
func (s stretch) lastCut() (last *Moment, _ error) {
	for cut, err := range s.cuts() {
		if err != nil {
			return last, err
		}
		last = cut
	}
	return last, nil
}

// lastOf is lastCut for several stretches.
func lastOf(stretches []stretch) (last *Moment, failure error) {
	for i := len(stretches) - 1; i >= 0 && last == nil; i-- {
		cut, err := stretches[i].lastCut()
		last, failure = cut, cmp.Or(failure, err)
	}
	return last, failure
}

// whyNoCut is for a folder that has no whole base.
func (f folder) whyNoCut() error {
	if f.files[0].kind != opensBase {
		return damage(f.files[0].path, "the files before it are missing")
	}
	return cmp.Or(missingFromBase(f.files), fmt.Errorf("%s has no whole cut, since its first base was not finished", f.path))
}

// A Span is a stretch of time in which any cut can be had, or else some damage.
type Span struct {
	Folder      string
	First, Last time.Time
	// Keys and Unswept are as of the last cut.
	Keys    int64
	Unswept bool
	Damage  error
}

// Survey reads every file, and needs no key. Its spans are in the order of the group's history.
func Survey(dir string) (spans []Span, _ error) {
	folders, err := listSome(dir)
	for _, f := range folders {
		stretches := stretchesOf(f)
		if len(stretches) == 0 {
			spans = append(spans, Span{Folder: f.path, Damage: f.whyNoCut()})
		}
		var last *Moment
		for _, s := range stretches {
			for cut, err := range s.cuts() {
				switch {
				case err != nil:
					spans = append(spans, Span{Folder: f.path, Damage: err})
				case last == nil || cut.Time.Before(last.Time) || cut.Time.Sub(last.Time) > idleSlack || cut.last.path == s.files[s.closes].path && !s.goesOnFrom(last):
					spans = append(spans, Span{Folder: f.path, First: cut.Time})
				}
				if last = cut; cut != nil {
					span := &spans[len(spans)-1]
					span.Last, span.Keys, span.Unswept = cut.Time, cut.Keys, cut.Unswept()
				}
			}
		}
	}
	return spans, err
}

// goesOnFrom reports whether a cut of the stretch before it came after its base began, so that no gap lies between them.
func (s stretch) goesOnFrom(cut *Moment) bool {
	return cut.last.path >= s.files[s.opens].path
}
