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
//	entry.go, notary.go      the vocabulary, and what counts as evidence
//	replica.go, event.go     the step, and what goes in and out
//	mark.go, word.go         what a replica must never forget, and how it says so
//	detector.go, pulse.go    who is alive, and what they tell each other (status.go)
//
// A request:
//
//	outbox.go, inbox.go      a batch goes to all
//	leader.go                the leader puts it in an entry
//	log.go, record.go        each replica stores that
//	commit.go, apply.go      counts the words, and feeds its state machine
//	seal.go, answer.go       a majority confirms the result, and it leaves
//	read.go                  a read needs no entry
//
// Who leads, and who votes:
//
//	office.go, election.go   how a ballot is certified, won and given up
//	roster.go, listen.go     a replica with no disk, or an old one
//
// Repair:
//
//	audit.go, horizon.go     the checks that never stop, and which counters are insane
//	checkpoint.go, shelf.go  what the log stands on
//	catchup.go               taking a better log from anybody (survey.go, fetch.go, graft.go)
//	split.go, proof.go       when states differ, and what shows a rollback
//	verdict.go, grounds.go   elect, wait, doubt or reset
//	reset.go, salvage.go     a new epoch, on all that can be saved
//
// The rest changes only how soon things arrive, and can be read last:
//
//	hub.go                   fewer messages, on quick links under load
//	late.go                  asking for a batch that is late, without filling a link
//	pursuit.go               getting a checkpoint over a slow link
//
// docs/CONVERGENCE.md has the model and the proof.
package core
