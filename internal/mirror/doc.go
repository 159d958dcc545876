// Package mirror keeps a backup that does not end, in a directory, and reads it back. docs/MIRROR.md is its manual.
//
// A group gives out *pieces*. Most have the keys that have changed since the last, and the one that catches up is a *cut*.
// Between those the mirror now and then reads a *base*: all keys, each as it is at that moment. The pieces from a base's
// first to any cut after its last give the group's state at that cut. So a base needs no history, and holds up no cut.
//
//	files.go      the names of folders and files
//	runs.go       the order of folders, and runs that were copied into one
//	frames.go     a piece in a file: its label, compression and encryption
//	signature.go  who wrote it
//	chain.go      reading frames, of which each must follow the last
//	ledger.go     leases and producers, which come as differences
//	follow.go     the mirror: what it asks for next, and what it stores
//	room.go       how large its pieces may be
//	gaps.go       what it makes of an epoch
//	clock.go      the time that labels a cut, and the time that ages it
//	health.go     its figures, and when it says that it is held up
//	writer.go     appending
//	volume.go     the changes to the directory
//	upkeep.go     finding damage, and dropping old files
//	hold.go       keeping those that a restore is reading
//	stretch.go    the cuts that are read from one base
//	find.go       choosing a cut
//	moment.go     turning it into a backup's pages
//	extras.go     revocations
//	trail.go      audit trails
//
// Invariant: the last cut that is labelled restorable has an unbroken chain back to the start of a whole base.
// Restored: the upkeep reads that chain again and again. If it is broken, whether by the disk or by this process's
// memory, the mirror begins a base. Whoever restores trusts none of this, and checks everything.
package mirror
