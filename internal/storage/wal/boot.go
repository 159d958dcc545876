package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// bootCopy is a copy of the last mark, in a file that survives a restart of the process but not a
// reboot. A disk can revert to older content. This file cannot, because it has one slot and no
// older version to fall back on. So its presence distinguishes a restarted process from a rebooted
// machine, whose disk may be stale.
//
// Invariant: the file holds the mark of the last Append that returned, or nothing that Open trusts.
// Restored: Scrub writes it again within 16 calls.
type bootCopy struct {
	file disk.File
	mark mark
}

// BootCopyName names the file in the run directory. It differs for each group and seat,
// so that replicas can share a directory.
func BootCopyName(binding [16]byte) string { return newCodec(binding, Options{}).bootCopyName() }

func (c codec) bootCopyName() string { return fmt.Sprintf("%016x.mark", c.owner) }

// recoverFromMemory adds the boot copy to what Open found on disk. If the disk has no mark, the copy
// is removed and the replica loses its vote, because only the sequence number of the mark on disk can
// show that the copy was kept up to date.
func (l *Log) recoverFromMemory(recovered *Recovered) error {
	if l.options.Run == nil {
		return nil
	}
	found := l.readBootCopy()
	switch {
	case !found.exists() || recovered.Mark == nil:
		return l.removeBootCopy()
	case precedes(found.sequence+1, l.marks.sequence):
		recovered.Behind = slices.Clone(found.body)
		return nil
	}
	recovered.InMemory = slices.Clone(found.body)
	return l.keepInMemory(newMarkAt(l.marks.sequence, found.body))
}

func (l *Log) readBootCopy() mark {
	file, err := l.options.Run.Open(l.codec.bootCopyName())
	if err != nil {
		return mark{}
	}
	defer file.Close()
	raw := make([]byte, headerSize+l.options.LargestMark)
	if readFully(file, raw, 0) != nil {
		return mark{}
	}
	if f, ok := l.codec.decode(raw, 0); ok && f.kind == kindBoot && !f.foreign && f.generation == l.options.Boot {
		return markOf(f)
	}
	return mark{}
}

// keepInMemory replaces the boot copy. If the directory is full or unusable, the replica carries on
// without a copy, and its next start counts as a reboot. A missing copy is safe, but a stale copy
// is not.
func (l *Log) keepInMemory(m mark) error {
	if l.options.Run == nil {
		return nil
	}
	if l.inMemory.mark = m; l.writeBootCopy() != nil {
		return l.removeBootCopy()
	}
	return nil
}

func (l *Log) writeBootCopy() (err error) {
	c := &l.inMemory
	if !c.mark.intact() {
		l.broken = true
		return ErrReopen
	}
	if c.file == nil || c.file.Detached() {
		_ = c.close() // nothing in it is needed
		if c.file, err = l.options.Run.Create(l.codec.bootCopyName()); err != nil {
			return err
		}
	}
	f := c.mark.frame(kindBoot)
	f.generation = l.options.Boot
	raw := l.scratch(f.size())
	l.codec.encode(raw, 0, f)
	_, err = c.file.WriteAt(raw, 0)
	return err
}

func (l *Log) removeBootCopy() error {
	_ = l.inMemory.close() // nothing in it is needed
	if err := l.options.Run.Remove(l.codec.bootCopyName()); err != nil && l.readBootCopy().exists() {
		return fmt.Errorf("an old copy of the mark cannot be removed from the run directory: %w", err)
	}
	return nil
}

// GiveUpBootCopy removes the copy in the run directory, and makes no other. The next start counts as a boot.
func (l *Log) GiveUpBootCopy() error {
	if err := l.removeBootCopy(); err != nil {
		return err
	}
	l.options.Run = nil
	l.checksum = l.options.sum()
	return nil
}

// scrubInMemory rewrites the boot copy, whatever state its file is in, and reports a failure.
func (l *Log) scrubInMemory() error {
	if l.options.Run == nil || !l.inMemory.mark.exists() {
		return nil
	}
	if err := l.writeBootCopy(); err != nil {
		return errors.Join(fmt.Errorf("the run directory takes no copy of the mark, so a restart will count as a boot: %w", err), l.removeBootCopy())
	}
	return nil
}

func (c *bootCopy) close() error {
	file := c.file
	if c.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
