// Package client is the Go client for Keelhaul.
//
//	c, err := client.New(client.Config{Endpoints: []string{"10.0.0.1:2379", "10.0.0.2:2379"}})
//	...
//	result, err := c.Add(ctx, "feeder/7/trips", 1)
//
// Everything that can be asked of a group is an [Op]. [Client.Do] runs one and
// waits, [Client.Go] runs one and calls back, and methods such as Get and Put
// are short for Do. A Client is safe for concurrent use: calls that are in
// flight together share one stream, and are applied in any order.
//
// # What a call promises
//
// The client retries, moves to other replicas and hedges past slow ones by
// itself, and however often it sends one call's write, the group applies that at most
// once. There are three ways for a call to end:
//
//   - No error: it took effect exactly once, linearizably.
//   - An [*UnknownOutcomeError]: a write that may or may not take effect. This
//     happens when the caller or [Config.Timeout] gives up first, across a new epoch, or if
//     a connection breaks while the group owes its clients over 128 MiB of responses. See also [ErrLeaseEnding].
//   - Any other error: it changed nothing, and never will. Only a [RenewLease] may still apply.
//
// Another call is another write. So a program that repeats an Add after an unknown
// outcome may add twice. [Op.Once] makes a write safe to repeat, even after a reboot.
//
// A request is checksummed here, and its reply is verified here against the
// request, so damage anywhere in between costs a retry and nothing else.
//
// # Stamps and epochs
//
// Every [Result] carries a [Stamp], which is never below one that the client
// had seen before the call began. If a group loses confirmed data, as when a
// majority of it is corrupted, it opens a new epoch; [Config.OnEpoch]
// is told what may have been lost. A blackout opens an epoch too, by a roll call. That
// keeps keys, leases and watches, unless a majority of disks had gone back in time:
// see [EpochChange.RollCall] and [EpochChange.FromLost]. The client also keeps a seal, which
// is a majority's signatures on the newest state that it has seen, and shows it
// to every replica that it connects to, so that a group that went back unawares
// finds out.
//
// # Regions
//
// A [Router] spreads keys over independent groups, by prefix.
package client

// A guide to the files. All that is in flight is under the Client's one mutex.
//
//	op, span, result, wire   what can be asked, and its translation
//	call, dispatch           the life of a call, and of its attempts
//	overload                 how few calls are repeated when the group has too many
//	session                  the numbers that make a write apply once
//	witness, epoch           the newest stamp and seal, and news of a reset
//	replicas, hedge, homing  which replica is home, when to leave it, and when to go back
//	waits                    how long the group usually takes
//	connection, stream       one replica's connection, and its two goroutines
//	dials                    the turns that a process's clients take to connect
//	arrivals, vigil          telling a slow link from a silent replica
//	alarm                    the one timer
//	lease, lock, watch       what is built on calls
//	follow                   the last known value of a key
