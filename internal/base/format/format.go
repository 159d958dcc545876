// Package format has the version numbers of what replicas write to their disks and send to each
// other.
//
// A replica repairs whatever it cannot read, so it must never mistake a later program's bytes for
// damage. The golden files in testdata freeze each version.
package format

const (
	// Disk covers the mark, the log, the checkpoints and the state in them. Every
	// frame of the mark and the log bears it.
	Disk = 8
	// OldestDisk is the earliest format that opens in place. Nothing is converted: its frames, entries
	// and signatures stay valid, and give way to new ones as the log is trimmed.
	OldestDisk = 2
	// Wire covers the messages between replicas. Each link begins with it, and with the [Fingerprint] of the [Rules].
	Wire = 8
)

// Opens reports whether this program can use files of a disk format.
func Opens(version int) bool { return OldestDisk <= version && version <= Disk }
