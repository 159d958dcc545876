// Package sim runs whole groups in simulated time, injects faults, and checks that the
// system's promises hold. The replicas run the production code: consensus, log, store,
// checkpoints, state machine and encodings (but see [envelope]). Only the network, the disks,
// the clocks and the scheduler are simulated, all from one seed, so every run can be repeated.
//
// [RunSeed] runs one seed, [Campaign] runs many, and [Command] is `keelhaul-lab sim`.
//
// To read the package, go in this order:
//
//	run.go                      one seed: its class, its faults, and what must hold afterwards
//	group.go, agenda.go         simulated time and randomness
//	node.go                     one machine, and the order in which its actors run
//	pacing.go                   how the server's pacing drives them
//	network.go, envelope.go     how packets are delayed, lost and duplicated
//	clients.go, history.go      requests, and the check that their answers are linearizable
//	checker.go, invariants.go   what is checked at every step
//	losses.go                   the check that a reset loses no write needlessly
//	rollcalls.go                the check that a roll call's epoch excuses no loss
//	storm.go, faults.go         random faults
//	conspire.go, scenarios.go   scripted sequences of faults on a minority
//	majority_scenarios.go       scripted sequences that corrupt a majority
//	rare_scenarios.go           scripted sequences that end in the rare kinds of reset
//	strain.go                   faults under a heavy load
//	scramble.go, forge.go       corruption, without and with valid checksums
//	walk.go, dump.go            reaching into a replica by reflection, and printing its state
//	campaign.go, worker.go      many seeds; summary.go adds up their results
//
// The seeds from [FirstMixed] on have further clients, which send every kind of request:
//
//	mixed.go, mixed_requests.go   how they send, and what
//	mixed_keys.go                 no deleted key is seen, nor any two states at one revision
//	mixed_leases.go               no lease ends early
//	mixed_counters.go             an addition applies once
//	mixed_locks.go                only the first in a lock's queue holds it
//	mixed_epochs.go               an epoch loses only what its record owns up to
//	mixed_copies.go               a backup has the state of its index, and a restore brings that back
//
// Most tests script one sequence of faults with the helpers in vocabulary_test.go. The command
// in mutants plants bugs in the source, to show that the seeds catch them.
package sim
