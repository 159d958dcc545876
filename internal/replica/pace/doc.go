// Package pace decides when a replica's actors work, and when its node speaks to its peers.
//
// Nothing here bears on safety. It has no clock and no goroutine: a time is a reading of the owner's monotonic
// clock. So the simulator runs the pacing that ships, and corrupts it like any other state.
//
//	pace.go     when the node takes new batches, and sends
//	rounds.go   when the leader makes an entry
//	lag.go      when requests are better sent to a peer
//	overdue.go  which of the node's fetches are worth sending
//	reading.go  when the state machine runs reads
package pace
