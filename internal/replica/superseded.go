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
// After a crash a history may be set aside again, with a hole filled or a record lost. So the name also
// has the number of records and a digest of their hashes, and no file is ever replaced for the sake of another.
// Any history may be the last copy of a write, so the replica deletes none.

// NoticeSetAside reports a new history.
const NoticeSetAside protocol.NoticeKind = "set-aside"

const (
	// maxPinned is how many of the newest histories the checkpoint store reports on. The others are in its archive.
	maxPinned = 7

	historyName, countSuffix, digestSuffix = "epoch-%d-position-%d-%x", "-records-%d", "-%x"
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
	// digest is that of the records' hashes. Names of formats 2 and 3 omit it.
	digest uint64
}

func (h *History) include(record checksum.Hash) {
	h.count++
	h.digest = checksum.OfNumbers(h.digest, binary.BigEndian.Uint64(record[:]))
}

func (h History) fileName() string {
	name := fmt.Sprintf(historyName, h.Epoch, h.Position, h.root[:])
	if h.count > 0 {
		name += fmt.Sprintf(countSuffix, h.count)
	}
	if h.digest != 0 {
		name += fmt.Sprintf(digestSuffix, h.digest)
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
		_, _ = fmt.Sscanf(name, historyName+countSuffix+digestSuffix, &h.Epoch, &h.Position, &root, &h.count, &h.digest) // a name that does not parse fails the comparison below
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
	h := History{Epoch: history.Epoch, Position: history.Position, root: history.Anchor.Root}
	whole := h
	for _, point := range history.Records {
		whole.include(point.Hash)
	}
	names, err := directory.List()
	if err != nil || slices.Contains(names, whole.fileName()) {
		return err
	}
	file, err := directory.Create(unfinishedName)
	if err != nil {
		return err
	}
	err = s.copyRecords(history, file, h.include)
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

func (s *logWriter) copyRecords(history *protocol.History, file disk.File, copied func(checksum.Hash)) error {
	if err := file.Truncate(0); err != nil {
		return err
	}
	// The writer keeps its first error for Flush.
	out := bufio.NewWriterSize(io.NewOffsetWriter(file, 0), 64<<10)
	anchor, _ := binary.Append(nil, binary.BigEndian, history.Anchor)
	_, _ = out.Write(Join(nil, anchor))
	for _, point := range history.Records {
		if data, err := s.log.Read(point.Hash); err == nil { // skip damaged records
			_, _ = out.Write(Join(nil, data))
			copied(point.Hash)
		}
	}
	return errors.Join(s.log.Err(), out.Flush(), file.Sync())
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

func rootsOf(histories []History) []checksum.Hash {
	var all []checksum.Hash
	for _, h := range histories {
		all = append(all, h.root)
	}
	return roots(all)
}

// listSuperseded finds out which checkpoints the histories and the strays need. After an error it goes by what it knew.
func (k *checkpointer) listSuperseded() error {
	names, err := k.config.Superseded.List()
	if err == nil {
		k.superseded = rootsOf(historiesAmong(names))
		k.stray.look(k.config.Superseded, names)
	}
	return err
}
