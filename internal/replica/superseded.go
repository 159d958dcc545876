package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io"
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

// supersededName sorts by epoch.
const supersededName = "before-epoch-%020d"

// setAside keeps the newest of the records that a write into a new epoch drops.
func (s *scribe) setAside(w *core.Write) error {
	directory, epoch := s.config.Superseded, w.Mark.Head.Epoch
	if epoch <= s.epoch || len(w.Drop) == 0 || directory == nil {
		return nil
	}
	var file disk.File
	var size int64
	for _, name := range slices.Backward(w.Drop) {
		data, _ := s.log.Read(name) // what is damaged cannot be kept
		record, ok := decodeRecord(name, data)
		if !ok || record.Epoch >= epoch || len(record.Bodies) == 0 {
			continue
		}
		if data = Join(nil, data); size+int64(len(data)) > supersededBytes {
			break
		}
		if file == nil {
			var err error
			if file, err = createSuperseded(directory, epoch); err != nil {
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

func createSuperseded(directory disk.Dir, epoch uint64) (disk.File, error) {
	names, err := directory.List()
	for _, name := range names[:max(len(names)-supersededFiles+1, 0)] {
		err = errors.Join(err, directory.Remove(name))
	}
	if err != nil {
		return nil, err
	}
	return directory.Create(fmt.Sprintf(supersededName, epoch))
}

// Superseded is the records that one new epoch left behind, in their order.
type Superseded struct {
	By      uint64
	Records []core.Record
	// Damaged means that there were more.
	Damaged bool
}

// ReadSuperseded returns all that was set aside in a directory, oldest first.
func ReadSuperseded(directory disk.Dir) (all []Superseded, err error) {
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var found Superseded
		if _, err := fmt.Sscanf(name, supersededName, &found.By); err != nil {
			continue
		}
		file, err := directory.Open(name)
		if err != nil {
			return nil, err
		}
		content, err := io.ReadAll(io.NewSectionReader(file, 0, supersededBytes))
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		unread := len(content)
		for _, data := range Split(content) {
			if record := new(core.Record); core.Decode(data, record) == nil && record.Intact() {
				found.Records, unread = append(found.Records, *record), unread-len(Join(nil, data))
			}
		}
		slices.SortStableFunc(found.Records, func(a, b core.Record) int { return cmp.Compare(a.Position, b.Position) })
		found.Damaged = unread != 0
		all = append(all, found)
	}
	return all, nil
}
