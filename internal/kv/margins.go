package kv

import pb "github.com/keelhaul/keelhaul/api/keelhaul/v1"

// This file is all that the parts need know of a salvage: its meter may be inexact, and it may give a request up.
// On a whole store none of it has any effect.

// margins are the part of the meter by which a salvage tells whether a request went as it first did.
type margins struct {
	// unknownBytes bounds what writes have replaced in lost ranges. It is zero while the meter is exact.
	unknownBytes int64
	// workDecided says that a limit on work has changed an outcome. Chunks do not merge with a lost chunk, so
	// a request's charges may differ from those when it first ran. Beside a lost range they count double.
	workDecided bool
	// doubted is set by a request whose outcome may turn on what is inexact.
	doubted bool
}

// approximate reports that counts of bytes, what history has trimmed and the hash of the results may be wrong.
func (tx *transaction) approximate() bool { return tx.unknownBytes > 0 }

// requireExact fails a request that turns on any of those, if they may be.
func (tx *transaction) requireExact() {
	if tx.approximate() {
		tx.doubted = true
		tx.fail(pb.Error_ERROR_BUSY)
	}
}

// onBytesDecided notes that a limit on bytes has changed an outcome.
func (tx *transaction) onBytesDecided() { tx.workDecided = tx.workDecided || tx.approximate() }

// withMargin doubles an approximate count of bytes. A put may find a tombstone
// more or less than it first did, and a response may count a key less.
func (tx *transaction) withMargin(bytes int64) int64 {
	if tx.approximate() {
		return 2 * bytes
	}
	return bytes
}

// checkSessionMargin reports whether a session of so many bytes may go on. An approximate one must be far from every limit.
// While half of the sessions' bytes are free, none is evicted for them, and only a large one is full.
func (tx *transaction) checkSessionMargin(bytes int64) bool {
	if own, half := 2*bytes, tx.limits.SessionBytes/2; tx.approximate() && (own > half/sessionShare || own+2*tx.meta.sessionBytes > half) {
		tx.doubted = true
	}
	return !tx.doubted
}

// abandoned reports that the request will be refused whatever it does next, so it must write nothing that cannot be rolled back.
func (tx *transaction) abandoned() bool { return tx.salvage != nil && tx.salvage.guessed() }

// aside runs work on so many chunks, on whose content no outcome turns. So a salvage goes on if they are lost.
func (tx *transaction) aside(chunks int64, work func()) {
	guesses := tx.store.Guesses()
	if work(); tx.salvage != nil {
		tx.salvage.excuse(guesses, chunks)
	}
}
