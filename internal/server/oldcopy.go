package server

import (
	"github.com/keelhaul/keelhaul/internal/base/checksum"
	"github.com/keelhaul/keelhaul/internal/consensus/protocol"
	"github.com/keelhaul/keelhaul/internal/replica"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// A volume that is mounted under a running replica may be only an older copy of its files. Its log tells.

func (s *server) postFromLog(mail any) {
	if found, ok := mail.(protocol.Recovered); ok {
		s.startedAt.CompareAndSwap(nil, new(found.Mark.Head))
	}
	s.Post(mail)
}

// outrunsFiles reports whether the log at the replica's path ends before its own in the present epoch, or before the one that it started from.
func (s *server) outrunsFiles() bool {
	last, err := lastEntry(ReplicaConfig(s.config))
	view, start := s.View(), s.startedAt.Load()
	switch {
	case err != nil || start == nil:
		return false
	case last.Position == 0:
		return start.Position > 0
	case last.Epoch == view.Applied.Epoch:
		return last.Position <= view.Tip
	}
	return last.Lineage == start.Lineage && !last.Above(start)
}

// lastEntry returns the best entry in a log, or zero. It changes no file.
func lastEntry(files *replica.Config) (last protocol.Entry, err error) {
	visit := func(_ checksum.Hash, data []byte) (position uint64, keep bool) {
		var record protocol.Record
		if protocol.Decode(data, &record) == nil && record.Above(&last) && files.Signer().Authenticates(&record.Entry) {
			last = record.Entry
		}
		return 0, false
	}
	log, _, err := wal.Open(disk.ReadOnly(files.Log), disk.NewMemory(0), files.MarkName, files.Binding, wal.Options{Secret: files.Secret}, visit)
	if err != nil {
		return last, err
	}
	return last, log.Close()
}
