# No group can tell a stock client's late write from a new one

2027-01-09

**Problem.** A write that a stock client has given up can run after its retry, and undo a later write.

**How we knew.** In one run a client puts 1 on a first connection, which the network holds up. It gives up, and puts 2 on a second. Then the first put arrives, and the hang-up stays held.
In the other run it puts 2 on the second connection, and then 1 on the first, and waits. The replicas get the same bytes at the same times: a deadline in gRPC is a duration, and a request has no number.
The key should end as 2 in the first run, and as 1 in the second. Waiting does not help, since the hang-up can be held for longer. To refuse is to refuse every write.
A ping before each write would tell these two runs apart, and narrow the fault. But the network can then hold the answer to the ping, or whichever message the replica waits for last.

The same holds between replicas. An origin that is paused just after its last look at the socket sends a batch that equals a fresh one.

**Options.** *An expiry on batches* would bound the second case by a clock, but a client may give up sooner than any bound. *Asking the origin again* only moves its last look.

**Choice.** A replica starts no write whose hang-up has reached its machine. The client was told that the outcome is unknown, so the history stays linearizable. Keelhaul's clients number their writes.

**Wrong guesses.** That this covers a mutex's delete. That can be tied to one hold, and then [a ping is enough](../bugs/a-late-delete-ended-a-mutexs-next-hold.md), unless a proxy answers it.

The expected failure is `TestKnownBugAMutexsDeleteThatAProxyDelaysEndsALaterHold`.
