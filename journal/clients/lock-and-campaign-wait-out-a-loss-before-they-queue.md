# Lock and Campaign wait out a loss before they queue

2027-01-08

**Problem.** An epoch that loses writes can forget a lock's key while its holder is at work. Keelhaul's client waited until such a holder's lease must have ended.
The Lock and Election services did not.

**How we knew.** An independent tester took a backup, took a lock by JSON on a lease of 60 s, and restored. A second client won the lock 0.5 s after the first.

**Options.** Only the choice was built.

*Where to wait.* (1) At the head of the queue, as the client does. But a call that is given up cannot take its key from the head, since a retry may have been told that it
holds the lock. Each caller that timed out in the wait would block the lock for as long as it kept its lease. (2) Before joining, which leaves nothing behind, and shows no
leader to Observe that has not been told so.

*How long.* The forgotten lease's TTL may be lost with it. (1) The caller's own TTL, which is the client's default. (2) At least etcd's usual 60 s, which would stop every
lock for a minute after each blackout, and still be a guess.

*Whether to wait after a roll call.* Its epoch loses nothing unless a majority was damaged, but no replica can tell that. So it counts.

**Choice.** Wait before joining, until a majority has timed the caller's TTL since the last epoch that may have lost writes. `EpochsResponse.GraceLeft` is the rule, for the client and
the server. If an epoch opens later, the call checks again at the head. A holder whose key is still there is not touched, and the others queue behind it.

The server renews the caller's lease while it waits. A lease that was granted after the epoch, and that nobody renews, would otherwise end just as the grace does, and the lease that
Lock grants itself always would.

**Wrong guesses.** We first meant to copy the client's wait at the head, and saw the abandoned key only on reading `leave`. The client has no such trouble, since it revokes its own lease.

**Cost.** After a blackout a free lock cannot be had for one TTL, and callers join in no set order. The group times an epoch only from its first lease, so the first caller waits even if the
epoch is old. Each call costs one more read, and two once there has been a loss.

**What is left.** These holders need the fencing token:

- one whose TTL is longer than its successor's;
- one whose key was lost and whose lease was not, and who renews without looking at the key or the header's epoch;
- any, if the successor is clientv3's own mutex or election, as in `etcdctl lock`. Those decide on the client that they have won.

**Since then.** clientv3's recipes wait too, after a reset or a restore: the replica holds back the transaction by which they join. That costs each such call one more read. They do not wait after a roll call.
A session's TTL is a minute by default, so every honest blackout would hold up a plain transaction for twice the 30 s that are promised. And it would gain little: old disks that lose a key mostly keep its older lease, which is the second case above.

The first two cases cannot be mended. The group holds the same bytes whether or not a holder was forgotten, so it must treat every lease as that holder's, and allow for any TTL.
That means ending all leases at each blackout, with their confirmed keys, and then waiting for the longest TTL that etcd allows, which is 285 years. Only the holder knows, and a stock one does not ask.
