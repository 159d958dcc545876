// Package kv is the replicated state machine: etcd's keys, revisions and
// leases, with counters, sessions and epochs added.
//
// The state machine is deterministic and total: the same entries give the same responses and the
// same store on every replica, and neither a request nor the content of the store can make it
// panic. All replicated state is in the merkle store, because only the store is verified,
// checkpointed and repaired. Only the lease timers outlive a call, and they decide only when this
// replica votes to expire a lease.
//
// The replica makes a [Machine] with [New]. It calls Apply for each committed entry, Reset for an
// entry that opens an epoch, ReadBatch for reads, and Tick to advance the lease timers.
// Package kvapi has the forms of what goes in and comes out, and the rules that need no state.
//
// # The machine
//
// It only dispatches. To follow a put, read entry.go, execute.go, write.go and records.go.
//
//	machine.go                the calls, and the parts in their order
//	entry.go, tentative.go    an entry, which may have to be taken back
//	execute.go                one request
//	reads.go, reread.go       a batch of reads, the limits on its time, and the check of each reply
//	reset.go, repair.go       opening an epoch, on a state that may have gaps
//
// # The transaction
//
// The parts share one. It meters a request, and records its changes, so that they can be committed or rolled back.
//
//	transaction.go            a call and its current request
//	tables.go, meta.go        what is in the store, and its totals
//	ration.go, limits.go      charging requests, and sharing an entry among them
//	changes.go                what an entry did, for watchers
//
// # The parts
//
// Each table has one owner, which alone writes it. A part calls only those above it.
//
//	accountKeeper    accounts.go             each client's share of the state
//	spellKeeper      spells.go               how long leases' time has stood still for the holders that census.go misses
//	cohortKeeper     cohorts.go              the ages of leases, as a majority has timed them
//	graceKeeper      forgotten.go            how long a lock must wait after a loss
//	epochKeeper      epochs.go               the records of epochs
//	historyKeeper    history.go, past.go     past revisions; overtaken.go keeps what a backup needs of them
//	endingKeeper     endings.go              the one revision of a lease or a range whose keys take many entries to delete
//	auditor          audit*.go               who changed the keys of some prefixes, and when
//	leaseKeeper      lease.go                granting and renewing leases
//	recordKeeper     records.go, queued.go   keys: changing one, committing and rolling back; count.go counts them
//	operations       write.go, range.go      put, add, delete and range; conditional.go has etcd's transactions
//	ticketKeeper     tickets.go              the order of those who wait for a lock without a key
//	lockKeeper       locks.go, leader.go     who holds a lock, and who is named as its leader
//	eventReader      events.go               reading on from a past revision
//	sessionKeeper    session.go, evict.go    applying a retried write once
//	producerKeeper   producer*.go            the same, for a client that numbers its writes across its own restarts
//	budgeter         budget.go               each client's share of time and history
//	reaper           reaper.go, slices.go    ending a lease, and sweeping the keys of endings
//	leaseWatch       lease_watch.go          this replica's votes to end them; timers.go, claims.go and pace.go time those
//	groupKeeper      settings.go             settings, and the signed records of members.go and revocations.go
//	backupReader     backup*.go              the whole state, a page at a time; and its changes, for a mirror
//	restoreKeeper    restore.go, install.go  staging a backup, and putting it in place
//
// # A salvage
//
// If every copy of a chunk is destroyed, the log is replayed on what is left. The last part then takes over each
// step that may meet a lost key. Only it knows about guesses, and the others see no more of it than margins.go.
//
//	salvage.go, guesses.go    which requests it can pass, and how
//	traces.go                 what history says of a lost key
//	trials.go                 finding out how a request went, by the index that was sealed after it
package kv
