# A replica that woke from a pause ran writes that their clients had given up

2027-01-07

*Since then.* [Each hold of a Lock has its own key](../clients/each-hold-of-a-lock-has-its-own-key.md), so a late Unlock ends no later hold.

**How it showed.** An independent tester of the clients paused a replica, and sent it an Unlock in JSON. The client timed out, hung up, unlocked
elsewhere, and locked again with the same lease. The replica woke and ran the old Unlock, so a second client got the lock: 4 times of 4. An old Lock
likewise took a lock for a client that had since unlocked. etcd 3.7.4 did the first 2 times of 6.

**Cause.** The request lay in the socket, with the client's hang-up behind it. The handler looked at its context once, before the transport had read that far.

**Fix.** The listener beats ten times a second, and takes a gap of over 0.5 s for a pause. For 0.25 s after one, a stock client's write waits, and then
looks at its context again. That needs no system call, and is the same for JSON and gRPC, with or without TLS. Closing every connection after a pause
would have given clients that still wait an unknown outcome.

On three real replicas, with pauses of 2 s, these many of 60 puts were run. The tester's two cases passed 4 times of 4 each.

| the client | before | after |
| --- | --- | --- |
| hung up, in JSON, plain or TLS | 60 | 0 |
| the same with a chunked body, plain | 59 | 0 |
| the same with a chunked body, TLS | 60 | 60 |
| cancelled or hung up, in gRPC, plain or TLS | 0 | 0 |
| waited, in JSON or gRPC, plain or TLS | 60 | 60 |
| closed its sending half and waited, in JSON | 60 | 0 |

**What is left.** A write still runs late if the network or a proxy delays it, if the news of the hang-up does not come within those 0.25 s, if the pause
is shorter than 0.5 s, or if it, or a [further pause](the-wait-after-a-pause-held-writes-too-long.md), begins after that second look or during the wait. A replica cannot tell a late request from a new one, since it has no number.
And HTTP notices a hang-up only once a body has been read to its end. Lock and Election do that. etcd's generated routes stop at the end of the JSON,
which may leave the end of a chunked body unread. To wait for that would hang a client that never sends it.

**Test.** `TestWriteThatWasGivenUpDuringAPauseIsNotRun`, `TestWritesWaitOnlyJustAfterAPause`. `TestKnownBugAnUnlockThatTheNetworkDelaysEndsALaterHold` is expected to fail.

**Cost.** Up to 0.25 s for stock clients' writes after a pause, and two readings of the clock for each write. HTTP takes a client that closes its sending half
for one that has left, and such a client's write is refused with 499 if that is noticed in time. With no pause that is 3 in 100, as before. Just after a pause it is now all. etcd 3.7.4 refused 500 of 500 with no pause.
