// Package consensus is Keelhaul's protocol: a failure detector, leader election, a
// replicated log and a reset, all of which converge from any state.
//
// It has no I/O, clock or goroutines. [Node.Step] takes events and returns effects, so
// the simulator runs the code that ships. Package protocol has the messages, events
// and effects, and this package uses their names without a prefix.
//
// Raft trusts its own memory and disk. Here a value counts only with signatures that
// corruption cannot produce: a ballot needs a majority's pre-votes, an entry its leader's
// signature, a commit a majority's votes, and a reply a majority's seal on the resulting
// state. Signatures are checked when a value is used, not when it arrives, because memory
// may be corrupted in between. Every other value is small, clamped and refreshed.
//
// There are no request and response pairs for votes. Each replica keeps telling all
// others its state in heartbeats, and each decision is a function of the latest ones.
//
// A [Node] is made of parts. A part writes only itself, and reads only the parts above it
// in this list, which it is passed as arguments. TestPartsWriteOnlyThemselves checks both.
//
//	environment.go  the configuration, the clock, and the effects of this step
//	peers.go        who is alive, and what each replica last said
//	mark.go         what this replica has promised, and how much of that is on disk
//	thaw.go         whether this machine has stood still, and may have gone back in time
//	leaderwatch.go  whether the leader is alive
//	stragglers.go   who is alive, but too late to lead
//	members.go      taking up a new manifest, which changes the members
//	nap.go          fewer heartbeats between replicas that have nothing to do
//	checkpoints.go  which checkpoints are held, and which to fetch
//	inbox.go        batches that have arrived, but are not in the log yet
//	log*.go         the best log known, its gaps, and the commit point
//	applier.go      what the state machine gets next
//	tentative.go    what it has applied ahead of the commit point
//	outbox.go       this replica's own batches, until they have been applied
//	neglect.go      whether the leader leaves batches unordered that this replica has
//	confirmer.go    which results a majority has confirmed (and divergence.go, dissent.go)
//	readindex.go    when a read may run
//	fetcher.go      whom to ask for missing records (and late.go, shun.go)
//	resettimer.go   whether a reset is due (decision.go has the rule)
//	leadership.go   this replica's candidacy or leadership (and proposals.go)
//
// The rules that change several parts are methods of Node. Start reading with these:
//
//	step.go       the parts, and the order in which a step applies the rules
//	heartbeat.go  what replicas tell each other
//	write.go      a request, from its batch to its reply (votes.go counts the votes)
//	elect.go      pre-votes, elections and stepping down (and rollcall.go, lastwords.go, notes.go, handovers.go)
//	repair.go     starting from disk, catching up, and replacing what was lost
//	overgrown.go  trimming the log of a replica that saves more slowly than the others
//	reset.go      opening a new epoch on all that can be saved
//	index.go      where the index of an epoch starts
//
// timeouts.go lists every timeout. spec/CONVERGENCE.md has the fault model and the proof.
package consensus
