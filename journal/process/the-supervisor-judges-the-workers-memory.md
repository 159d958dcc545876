# The supervisor judges the worker's memory, because the garbage collector can be corrupted

2027-01-04

**Problem.** One corrupt size in the runtime's tables turns Go's garbage collector off. A collection adds up those
sizes, and the next collection is due when the heap has grown by a share of the sum. Our guard against a collector that
does not run measured growth against that same sum.

**How we knew.** In an independent test, a worker that had taken random bytes grew by 130 MB/s to 7.1 GB, against a
bound of 4.2. It served all the while, and its guard never fired. We then injected into followers under load, and in 2
of some 200 injections the collector's goal was absurd.

**Options.** (1) An absolute bound on the worker's memory. But 20,000 connections on a small state, or a slow disk,
would restart all nine at once. (2) A bound of 1.5 times the state plus 384 MiB, or more if the worker can account for
it in chunks and live heap, checked from outside the worker.

**Choice.** The second. Each beat tells the supervisor how much memory the worker needs, and the supervisor asks the
kernel what the worker holds. After ten beats over the bound the worker is replaced. That rests on nothing in the worker
but one number, and on no setting of `GOGC`. The worker also ends if a collection finds more memory than the process
holds.

**Wrong guesses.** The guard was silent, so we looked for the leak everywhere else. We suspected the store, but it was
loaded after the injection, so it cannot have been hit. Then we guessed that the goroutine that paces the collector had
died, leaving a pace fit for a tiny heap. The guard ran in that goroutine too, so this explained everything. But
stopping the goroutine by hand at 2 GB cost only 0.7 GB, and in 2,000 injections of 100 places into idle workers it
never died alone.

## Finding the cause

The injections came a second after each follower's start, and we read the runtime's figures from the followers that
lived. Where the goal was absurd, the collector never ran again in the 30 s that we watched, and the heap grew as fast
as it was allocated. In 1,400 more injections, with a check that prints the collector's figures, it happened once:

    the collector found 34116228475931 bytes in the heap and 1428920 on stacks, of 351201624

We cannot prove that the worker in the independent test had this fault, but it fits the rate and the silent guard. And
in [an hour of faults](../results/2027-01-04-an-hour-of-faults.md) at 2 GB, the same injection set off the new check once, within half a
second.

## Seeing the supervisor's check work

We turned a real worker's collector off from outside, by writing to `runtime.gcController`, where the worker's own check
cannot see it. With 280 MiB of state the worker grew by 32 MiB/s, and was replaced at 967 MiB (the bound is 932). The
replica served again 2.8 s later. No request failed.

## Still open

A leak of objects that are really live raises the worker's stated need with it, until the live heap reaches 4 GiB. We
have seen no such leak.
