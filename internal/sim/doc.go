// Package sim runs whole groups in simulated time. The replicas are the real
// ones: core, log, store, checkpoints, state machine and encodings (but see
// [envelope]). Only the network, the disks, the clocks and the scheduler are made
// up, from one seed.
//
// To read it, go in this order:
//
//	run.go                    one seed: its class, its faults, and what must hold after
//	group.go, agenda.go       time, and chance
//	node.go                   a machine, and the order in which its actors run
//	network.go, envelope.go   what can become of a packet
//	clients.go, history.go    requests, and whether their answers make sense
//	referee.go, vows.go       what is checked at every step
//	storm.go, faults.go       faults at random
//	conspire.go, plots.go     faults that are aimed; ruins.go has those that cost an epoch
//	strain.go                 faults under a heavy load
//	scramble.go, forge.go     corruption, without and with valid checksums
//	walk.go, dump.go          reaching into a replica, and showing its state
//	campaign.go, worker.go    many seeds; summary.go adds them up
//
// The tests tell stories, in the words of vocabulary_test.go. Package mutants
// shows that the seeds can fail.
package sim
