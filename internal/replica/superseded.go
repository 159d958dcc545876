package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/keelhaul/keelhaul/internal/core"
	"github.com/keelhaul/keelhaul/internal/disk"
)

// A new epoch may leave behind the end of this replica's log, with writes that
// were confirmed. The scribe sets those records aside for an operator before it
// writes the mark that gives them up. Nothing else ever reads them.
const (
	supersededFiles = 4
	supersededBytes = 64 << 20
)

// The names sort by epoch. The second has a position too, since its oldest records may not fit.
const (
	supersededName = "before-epoch-%020d"
	unappliedName  = supersededName + "-unapplied-from-%d"
)

// unapplied is records that a new epoch keeps in its log, but whose replay stopped at
// what a salvage had lost. Only the machine can tell which, and it mails them to the scribe.
type unapplied struct {
	epoch   uint64
	from    uint64
	records []core.Record
	size    int
}

// add forgets the oldest, if there are more than can be set aside.
func (u *unapplied) add(record *core.Record) {
	weight := func(record *core.Record) (size int) {
		for _, body := range record.Bodies {
			size += len(body.Data)
		}
		return size
	}
	if len(u.records) == 0 {
		u.from = record.Position
	}
	u.records, u.size = append(u.records, *record), u.size+weight(record)
	for u.size > supersededBytes && len(u.records) > 1 {
		u.size -= weight(&u.records[0])
		u.records[0], u.records = core.Record{}, u.records[1:]
	}
}

func (s *scribe) setAsideUnapplied(u unapplied) error {
	return s.setAside(fmt.Sprintf(unappliedName, u.epoch, u.from), func(yield func([]byte) bool) {
		for _, record := range slices.Backward(u.records) {
			if !yield(core.Encode(nil, &record)) {
				return
			}
		}
	})
}

// setAsideDropped keeps the records that a write into a new epoch drops.
func (s *scribe) setAsideDropped(w *core.Write) error {
	epoch := w.Mark.Head.Epoch
	if epoch <= s.epoch {
		return nil
	}
	return s.setAside(fmt.Sprintf(supersededName, epoch), func(yield func([]byte) bool) {
		for _, name := range slices.Backward(w.Drop) {
			data, _ := s.log.Read(name) // what is damaged cannot be kept
			if record, ok := decodeRecord(name, data); ok && record.Epoch < epoch && len(record.Bodies) > 0 && !yield(data) {
				return
			}
		}
	})
}

// setAside puts as many encoded records in a file as fit.
func (s *scribe) setAside(name string, newestFirst iter.Seq[[]byte]) error {
	if s.config.Superseded == nil {
		return nil
	}
	var file disk.File
	var size int64
	for data := range newestFirst {
		if data = Join(nil, data); size+int64(len(data)) > supersededBytes {
			break
		}
		if file == nil {
			var err error
			if file, err = createSuperseded(s.config.Superseded, name); err != nil {
				return err
			}
			defer file.Close()
		}
		if _, err := file.WriteAt(data, size); err != nil {
			return err
		}
		size += int64(len(data))
	}
	if file == nil {
		return nil
	}
	return errors.Join(file.Truncate(size), file.Sync())
}

func createSuperseded(directory disk.Dir, name string) (disk.File, error) {
	others, err := directory.List()
	others = slices.DeleteFunc(others, func(other string) bool { return other == name })
	for _, other := range others[:max(len(others)-supersededFiles+1, 0)] {
		err = errors.Join(err, directory.Remove(other))
	}
	if err != nil {
		return nil, err
	}
	return directory.Create(name)
}

// Superseded is the records that one new epoch left behind, in their order.
type Superseded struct {
	By      uint64
	Records []core.Record
	// Damaged means that there were more.
	Damaged bool
	// UnappliedFrom and UnappliedTo are positions that the epoch has in its log but
	// not in its state, or zero.
	UnappliedFrom, UnappliedTo uint64
	// Cut means that the first of those are not among the records.
	Cut bool
}

// ReadSuperseded returns all that was set aside in a directory, oldest first.
func ReadSuperseded(directory disk.Dir) (all []Superseded, err error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var by, from uint64
		if n, _ := fmt.Sscanf(name, unappliedName, &by, &from); n == 0 {
			continue
		}
		records, damaged, err := readRecords(directory, name)
		if err != nil {
			return nil, err
		}
		if len(all) == 0 || all[len(all)-1].By != by {
			all = append(all, Superseded{By: by})
		}
		found := &all[len(all)-1]
		if n := len(records); n > 0 && from != 0 {
			found.UnappliedFrom, found.UnappliedTo = min(from, records[n-1].Position), records[0].Position
			found.Cut = records[n-1].Position > from
		}
		found.Records, found.Damaged = append(found.Records, records...), found.Damaged || damaged
		slices.SortStableFunc(found.Records, func(a, b core.Record) int { return cmp.Compare(a.Position, b.Position) })
		found.Records = slices.CompactFunc(found.Records, func(a, b core.Record) bool { return a.Hash == b.Hash })
	}
	return all, nil
}

func readRecords(directory disk.Dir, name string) (records []core.Record, damaged bool, err error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, false, err
	}
	content, err := io.ReadAll(io.NewSectionReader(file, 0, supersededBytes))
	unread := len(content)
	for _, data := range Split(content) {
		if record := new(core.Record); core.Decode(data, record) == nil && record.Intact() {
			records, unread = append(records, *record), unread-len(Join(nil, data))
		}
	}
	return records, unread != 0, errors.Join(err, file.Close())
}
