package mirror

import (
	"cmp"
	"errors"
	"slices"

	pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"
)

// Within a run the numbers of files give their order. Between runs only the group's stamps do.

// A stamp names a state of the group.
type stamp struct{ epoch, index uint64 }

func stampOf(c *pb.Cursor) stamp { return stamp{c.GetEpoch(), c.GetIndex()} }

func (s stamp) compare(other stamp) int {
	return cmp.Or(cmp.Compare(s.epoch, other.epoch), cmp.Compare(s.index, other.index))
}

// first returns the first label that can be read, or nil.
func (f folder) first() *pb.Label {
	for _, one := range f.files {
		if label := one.label(); label != nil {
			return label
		}
	}
	return nil
}

// sortByStamps keeps the order of those that it cannot tell apart.
func sortByStamps(folders []folder) {
	slices.SortStableFunc(folders, func(a, b folder) int {
		if a.epoch != b.epoch {
			return cmp.Compare(a.epoch, b.epoch)
		}
		first, second := a.first(), b.first()
		if first == nil || second == nil {
			return 0
		}
		return cmp.Or(stampOf(first.To).compare(stampOf(second.To)), cmp.Compare(first.Millis, second.Millis))
	})
}

// runs takes a folder apart if several runs were copied into it. That happens to a folder whose name has no random part,
// and when a mirror goes on from an old image of its disk.
func (f folder) runs() []folder {
	twice, falls := false, false
	for i := 1; i < len(f.files); i++ {
		twice, falls = twice || f.files[i].number == f.files[i-1].number, falls || f.files[i].began.Before(f.files[i-1].began)
	}
	if !twice && !falls {
		return []folder{f}
	}
	labels, count := map[string]*pb.Label{}, map[uint64]int{}
	for _, one := range f.files {
		labels[one.path] = one.label()
		count[one.number]++
	}
	byStamp := func(a, b file) int { return stampOf(labels[a.path].GetTo()).compare(stampOf(labels[b.path].GetTo())) }
	readable := slices.DeleteFunc(slices.Clone(f.files), func(one file) bool { return labels[one.path] == nil })
	if !twice && slices.IsSortedFunc(readable, byStamp) { // Only the clock fell.
		return []folder{f}
	}
	// Times order only the files of one stamp, and place those that cannot be read.
	files := slices.SortedStableFunc(slices.Values(f.files), func(a, b file) int { return a.began.Compare(b.began) })
	for i := 1; i < len(files); i++ {
		labels[files[i].path] = cmp.Or(labels[files[i].path], labels[files[i-1].path])
	}
	// Files that record how long they ran share a folder only through an old image. So two whose numbers are unique are of one run.
	single := func(one file) bool { return count[one.number] == 1 && labels[one.path].GetRanMillis() != 0 }
	slices.SortStableFunc(files, func(a, b file) int {
		if single(a) && single(b) {
			return cmp.Compare(a.number, b.number)
		}
		return byStamp(a, b)
	})

	var runs []folder
	f.files, f.mingled = nil, true
	for _, one := range files {
		if len(f.files) > 0 && one.number <= f.files[len(f.files)-1].number {
			runs = append(runs, f)
			f.files = slices.Clone(f.files[:len(f.files)-len(f.from(one.number))]) // An old image has these too.
		}
		f.files = append(f.files, one)
	}
	return append(runs, f)
}

// oneHistory reports whether each folder goes on from all that the one before it has, as after a mirror's disk was replaced.
// Only a loss gives a folder another number than 1, and only within one epoch do stamps prove that there was none.
func oneHistory(folders []folder) bool {
	for i := 1; i < len(folders); i++ {
		last, _ := folders[i-1].last()
		first := folders[i].resumesAfter(folders[i-1])
		if folders[i-1].number != 1 || folders[i].number != 1 || last == nil || first == nil ||
			first.Group != last.Group || first.To.GetEpoch() != last.To.GetEpoch() || first.To.GetIndex() < last.To.GetIndex() {
			return false
		}
	}
	return true
}

// resumesAfter returns the first label that it does not share with another folder.
func (f folder) resumesAfter(other folder) *pb.Label {
	shared := 0
	for shared < min(len(f.files), len(other.files)) && f.files[shared].path == other.files[shared].path {
		shared++
	}
	return folder{files: f.files[shared:]}.first()
}

// last returns its last sound frame without the body, and whether nothing but a torn one came after that.
func (f folder) last() (last *frame, sound bool) {
	sound = true
	for _, one := range slices.Backward(f.files) {
		for next, err := range one.frames() {
			if err == nil {
				last, next.body = next, nil
			}
			sound = sound && (err == nil || errors.Is(err, errTorn))
		}
		if last != nil {
			break
		}
	}
	return last, sound
}
