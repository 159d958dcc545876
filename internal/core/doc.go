// Package core is Keelhaul's protocol: a failure detector, consensus, a
// replicated log and a reset, all of which converge from any state.
//
// It has no I/O, clock or goroutines. [Replica.Step] takes events and returns
// effects, so the code that ships is the code that the simulator runs.
//
// One idea runs through it: believe nothing without evidence. A ballot exists
// only with a majority's certificate, an entry only with its leader's
// signature, a commit only as a majority's signed words, and a reply only under
// a majority's seal. Evidence is checked when it is used, not when it arrives,
// because memory may rot in between. All that is not evidence is small, clamped
// and refreshed.
//
// There are no requests for votes or acknowledgements. Each replica keeps
// telling all others where it stands, and each decision is a function of the
// latest words heard. To read the protocol, go in this order:
//
//	entry.go, notary.go   the vocabulary, and what counts as evidence
//	replica.go, event.go  the step, and what goes in and out
//	mark.go               what a replica must never forget, and what if it does
//	detector.go, pulse.go who is alive, and what they tell each other
//	hub.go                a short cut, for quick links under load
//	log.go, shelf.go      the log, and the checkpoint under it
//	catchup.go, fetch.go  taking a better log from anybody
//	late.go               asking for a batch that is late, without filling a link
//	pursuit.go            getting a checkpoint over a slow link
//	verdict.go            elect, wait, doubt or reset
//	election.go, reset.go how a ballot is certified, won and opened
//	leader.go, batch.go   what goes into entries
//	commit.go, apply.go   counting, and feeding the state machine
//	seal.go, read.go      when a reply may leave
//	proof.go, horizon.go  what shows a rollback, and which counters are insane
//	audit.go              the checks that never stop
//
// docs/CONVERGENCE.md has the model and the proof.
package core
