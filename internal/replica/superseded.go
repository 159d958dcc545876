package replica

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A history that a lossy epoch has superseded is one file in Config.Superseded. The file holds the
// records, and its name contains the root of the checkpoint that they follow. The checkpoint is not
// copied: as long as the file exists, the checkpointer keeps it in the checkpoint store, where it
// shares blobs with the live checkpoints. So the directory is the only state, and an operator
// deletes a history by deleting its file.
//
// After a crash a history may be set aside again, with a hole filled or a record lost. So the name
// also has the number of records, and no file is ever read or replaced for the sake of another.

// The notices about superseded histories.
const (
	NoticeSetAside  protocol.NoticeKind = "set-aside"
	NoticePushedOut protocol.NoticeKind = "pushed-out"
)

const (
	// maxHistories is how many histories are kept, and maxLesserBytes bounds the total size of all
	// but the main history; see surplus.
	maxHistories   = 4
	maxLesserBytes = 256 << 20

	historyName, countSuffix = "epoch-%d-position-%d-%x", "-records-%d"
	// unfinishedName is the name of a history's file while it is being written.
	unfinishedName = "unfinished"
)

// History identifies a superseded history that was set aside.
type History struct {
	// Name is the name of the history's file.
	Name string
	// Epoch and Position are those of its last record. Position is zero if only the checkpoint was left; see stray.go.
	Epoch, Position uint64

	root checksum.Hash
	// count is that of the records in the file. The name omits it if it is zero, as all names of format 2 do.
	count uint64
}

func (h History) fileName() string {
	name := fmt.Sprintf(historyName, h.Epoch, h.Position, h.root[:])
	if h.count > 0 {
		name += fmt.Sprintf(countSuffix, h.count)
	}
	return name
}

// Histories lists the histories in a directory, oldest first.
func Histories(directory disk.Dir) ([]History, error) {
	names, err := directory.List()
	return historiesAmong(names), err
}

func historiesAmong(names []string) (all []History) {
	for _, name := range names {
		h, root := History{Name: name}, []byte(nil)
		_, _ = fmt.Sscanf(name, historyName+countSuffix, &h.Epoch, &h.Position, &root, &h.count) // a name that does not parse fails the comparison below
		if copy(h.root[:], root); h.fileName() == name {
			all = append(all, h)
		}
	}
	slices.SortStableFunc(all, func(a, b History) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Position, b.Position), slices.Compare(a.root[:], b.root[:]), cmp.Compare(a.count, b.count))
	})
	return all
}

// setAside copies a history's records to its file, which gets its name only when it is
// durable. The file is the checkpoint and then the records, joined as by [Join].
func (s *logWriter) setAside(history *protocol.History, post func(any)) error {
	directory := s.config.Superseded
	if len(history.Records) == 0 {
		return nil
	}
	h := History{Epoch: history.Epoch, Position: history.Position, root: history.Anchor.Root, count: uint64(len(history.Records))}
	names, err := directory.List()
	if err != nil || slices.Contains(names, h.fileName()) {
		return err
	}
	file, err := directory.Create(unfinishedName)
	if err != nil {
		return err
	}
	h.count, err = s.copyRecords(history, file)
	name := h.fileName()
	taken := slices.Contains(names, name)
	if err = errors.Join(err, file.Close()); err == nil && !taken {
		err = directory.Rename(unfinishedName, name)
	}
	if err != nil || taken {
		return errors.Join(err, directory.Remove(unfinishedName))
	}
	post(protocol.Notice{Kind: NoticeSetAside, Detail: name})
	return nil
}

func (s *logWriter) copyRecords(history *protocol.History, file disk.File) (count uint64, err error) {
	if err := file.Truncate(0); err != nil {
		return 0, err
	}
	// The writer keeps its first error for Flush.
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 64<<10)
	anchor, _ := binary.Append(nil, binary.BigEndian, history.Anchor)
	_, _ = out.Write(Join(nil, anchor))
	for _, point := range history.Records {
		if data, err := s.log.Read(point.Hash); err == nil { // skip damaged records
			_, _ = out.Write(Join(nil, data))
			count++
		}
	}
	return count, errors.Join(s.log.Err(), out.Flush(), file.Sync())
}

// read returns a history's checkpoint, and those of its records that are intact.
func (h History) read(directory disk.Dir) (anchor protocol.Checkpoint, records []protocol.Record, err error) {
	file, err := directory.Open(h.Name)
	if err != nil {
		return anchor, nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<62))
	for i, part := range Split(content) {
		var record protocol.Record
		if i == 0 {
			_, _ = binary.Decode(part, binary.BigEndian, &anchor) // if this is damaged, no record follows it
		} else if protocol.Decode(part, &record) == nil && record.Intact() {
			records = append(records, record)
		}
	}
	anchor.Root = h.root
	return anchor, records, err
}

// supersededRoots returns the checkpoints of the histories, after it has deleted any that do not fit.
func (k *checkpointer) supersededRoots(post func(any)) (roots []checksum.Hash, err error) {
	names, err := k.config.Superseded.List()
	if err == nil {
		k.stray.look(names)
	}
	all := historiesAmong(names)
	copies := copiesAmong(all)
	if sizes, known := k.sizes(copies); known {
		for _, i := range surplus(sizes) {
			for _, h := range copies[i] {
				if k.config.Superseded.Remove(h.Name) == nil { // on failure, the next call tries again
					post(protocol.Notice{Kind: NoticePushedOut, Detail: h.Name})
				}
			}
		}
	}
	return rootsOf(all), err
}

// copiesAmong groups the files that differ only in their number of records. Each may have what
// another lacks, so they take one place, and stay or go together.
func copiesAmong(all []History) (copies [][]History) {
	for i, h := range all {
		if i == 0 || h.Epoch != all[i-1].Epoch || h.Position != all[i-1].Position || h.root != all[i-1].root {
			copies = append(copies, nil)
		}
		copies[len(copies)-1] = append(copies[len(copies)-1], h)
	}
	return copies
}

func rootsOf(histories []History) (roots []checksum.Hash) {
	for _, h := range histories {
		roots = append(roots, h.root)
	}
	return roots
}

// sizes returns the size of each history in bytes. The sizes are not known if there are fewer than
// two histories, or until the checkpoint store has measured them all.
func (k *checkpointer) sizes(copies [][]History) (sizes []int64, known bool) {
	if len(copies) < 2 {
		return nil, false
	}
	var all []History
	for _, files := range copies {
		checkpoint, known := k.checkpoints.Size(files[0].root)
		if !known && len(copies) <= maxHistories+1 {
			return nil, false
		}
		var records int64
		for _, h := range files {
			file, err := k.config.Superseded.Open(h.Name)
			if err != nil {
				return nil, false
			}
			size, err := file.Size()
			if errors.Join(err, file.Close()) != nil {
				return nil, false
			}
			records = max(records, size) // a sum would let a second copy push out another history
		}
		all, sizes = append(all, files[0]), append(sizes, checkpoint+records)
	}
	return countSharedOnce(all, sizes), true
}

// countSharedOnce charges a checkpoint without a log to the next history of its epoch. The two share
// most blobs, and each may have what the other has lost, so neither may push the other out.
func countSharedOnce(all []History, sizes []int64) []int64 {
	for i := 1; i < len(sizes); i++ {
		if all[i-1].Position == 0 && all[i-1].Epoch == all[i].Epoch {
			sizes[i-1], sizes[i] = 0, max(sizes[i-1], sizes[i])
		}
	}
	return sizes
}

// surplus returns the indexes of the histories to delete, given their sizes, oldest first.
// The main history is the newest that is at least half as large as the largest, and always
// stays. The others stay, largest first, as long as they fit in maxLesserBytes.
func surplus(sizes []int64) (indexes []int) {
	main, largest, others := 0, slices.Max(sizes), []int(nil)
	for i, size := range sizes {
		if others = append(others, i); size >= largest/2 {
			main = i
		}
	}
	others = slices.Delete(others, main, main+1)
	slices.SortStableFunc(others, func(a, b int) int { return cmp.Compare(sizes[b], sizes[a]) })
	room, places := int64(maxLesserBytes), maxHistories-1
	for _, i := range others {
		if sizes[i] <= room && places > 0 {
			room, places = room-sizes[i], places-1
		} else {
			indexes = append(indexes, i)
		}
	}
	return indexes
}
