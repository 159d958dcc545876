// Package timeline turns an era, which is a time in seconds, into an epoch, and that into the index at which it opens.
//
// A line rises faster than a group writes. So an epoch that opens on it lies above every earlier
// write, even if all record of that write is lost. Lines are the same for all groups, so the same holds
// for a group that takes another's place by a restore. See journal/protocol/revisions-keep-to-14-digits.md.
package timeline

// Short is the bound of the numbers that have 14 digits. Lua, and other programs that print a
// float with "%.14g", round any others.
const Short = 100_000_000_000_000

// PerEra is how many epochs an era has to choose from. One is drawn at random, so that disks which have
// gone back in time open another than the one that they forgot, even if their clocks read as they did then.
const PerEra = 10_000

// Epoch returns one of an era's epochs.
func Epoch(era, random uint64) uint64 { return era*PerEra + random%PerEra }

// Era returns an epoch's era. Epoch 1, and those of formats 1 and 2, are their own eras.
func Era(epoch uint64) uint64 {
	if epoch < Epoch(short.origin, 0) {
		return epoch
	}
	return epoch / PerEra
}

// firstIndexes bounds the indexes of a group's first epoch. It is the line in October 2026, above which every other epoch opens.
const firstIndexes = 2_500_000_000_000

// IsFirst reports whether a stamp is of the epoch that founded its group, before which there was nothing to lose.
// Up to format 6 that was epoch 1.
func IsFirst(epoch, index uint64) bool {
	return epoch == 1 || Era(epoch) != epoch && index < firstIndexes
}

// Line is an index that rises at a fixed rate from a fixed time.
type Line struct{ origin, perSecond uint64 }

var (
	// short begins in December 2025, and stays below Short until 2057.
	short = Line{origin: 56 * 365 * 24 * 3600, perSecond: 100_000}
	// long is the time in microseconds, on which epochs opened in formats 1 and 2.
	long = Line{perSecond: 1_000_000}
)

// Of returns the line of a group that has used an index.
func Of(index uint64) Line {
	if index >= Short {
		return long
	}
	return short
}

// At returns the line's index at an epoch.
func (l Line) At(epoch uint64) uint64 { return (max(Era(epoch), l.origin) - l.origin) * l.perSecond }

// Lift returns the index at which an epoch opens if it must open at a given index or above.
// It leaves a short index as it is, and takes any other to the long line.
func Lift(index, epoch uint64) uint64 {
	if index < Short {
		return index
	}
	return max(index, long.At(epoch))
}

// Lead is by how many seconds a reserve's timeline leads that of the group which it succeeds: 30 days.
const Lead = 30 * 24 * 3600

// Succeed returns the stamp that lies some Leads after another. A number that is absurdly high stays so.
func Succeed(epoch, index uint64, leads uint8) (uint64, uint64) {
	seconds := uint64(leads) * Lead
	return max(Epoch(max(Era(epoch), short.origin)+seconds, 0), epoch), max(index+seconds*Of(index).perSecond, index)
}
