package replica

import (
	"cmp"
	"slices"

	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
)

// SetLogAside makes a history of all that a replica holds, unless that is of the given epoch. It is for one that
// has been removed, and so will never join the epoch that may lack its writes. The replica must not be running.
func SetLogAside(config *Config, epoch uint64) error {
	config.complete()
	s := logWriter{config: config}
	defer s.close()
	found, err := s.open()
	if err != nil {
		return err
	}
	// Its seat may be another's by now, so the marks are judged by their heads.
	var history protocol.History
	entries := found.Entries
	for _, mark := range []*protocol.Mark{&found.Mark, &found.Copy} {
		if config.Signer().Authenticates(&mark.Head) {
			entries, history.Anchor = append(entries, mark.Head), mark.Anchor
		}
	}
	if len(entries) == 0 {
		return nil
	}
	last := slices.MaxFunc(entries, func(a, b protocol.Entry) int { return a.Point().Compare(b.Point()) })
	if last.Epoch == epoch || last.Position <= 1 {
		return nil
	}
	if len(entries) == len(found.Entries) {
		history.Anchor = last.Base
	}
	history.Epoch, history.Position = last.Epoch, last.Position
	for i := range entries {
		if e := &entries[i]; e.Position > history.Anchor.Position || e.Hash == last.Hash {
			history.Records = append(history.Records, e.Point())
		}
	}
	slices.SortFunc(history.Records, func(a, b protocol.Point) int { return cmp.Or(cmp.Compare(a.Position, b.Position), a.Compare(b)) })
	history.Records = slices.Compact(history.Records)
	return s.setAside(&history, func(any) {})
}
