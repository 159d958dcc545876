# A collector that rots

## The problem

In an audit, a worker that had taken random bytes grew by 130 MB/s to 7.1 GB, against a bound of 4.2. It served all the
while. Its guard against a collector that does not run never fired, so we looked for the leak everywhere else.

## Wrong guesses

- **The store.** It was loaded after the injection, so it cannot have been hit.
- **The goroutine that paces the collector had died**, leaving a pace fit for a tiny heap. The guard lived there too, so
  this explained everything. But stopping it by hand at 2 GB cost only 0.7 GB, and in 2,000 injections of 100 places into
  idle workers it never died alone.

## The cause

We then injected into followers under load, a second after their start, and read the runtime's figures from those that
lived. In 2 of some 200 injections the collector's goal was absurd. It never ran again in the 30 s that we watched, and the
heap grew as fast as it was allocated. In 1,400 more, with a check that prints what the collector believes, it happened once:

    the collector found 34116228475931 bytes in the heap and 1428920 on stacks, of 351201624

A collection adds up sizes from the runtime's tables, and the next is due when the heap has grown by a share of the sum.
One bad size turns it off. Our guard measured growth against that same sum. We cannot prove that the audit's
worker had this, but it fits the rate and the silent guard. And in [an hour of faults](../docs/HEALING.md) at 2 GB, the same
injection set off the new check once, within half a second.

## What we do now

- The worker ends if a collection finds more than the process holds.
- **The supervisor judges the rest.** Each beat says how much memory the worker needs, and the supervisor asks the kernel
  what it holds. Ten beats over, and it is replaced. That rests on nothing in the worker but a number, and on no setting of `GOGC`.
- The need is 1.5 times the state and 384 MiB, or more if the worker can account for it in chunks and live heap. We did not
  make the bound absolute: 20,000 connections on a small state, or a slow disk, would restart all nine at once.

To see it work we turned a real worker's collector off from outside, by writing to `runtime.gcController`, where the first
check cannot see it. With 280 MiB of state it grew by 32 MiB/s, was replaced at 967 MiB (the bound is 932), and served
again 2.8 s later. No request failed.

## Still open

A leak of objects that are really live raises the need with it, until the live heap reaches 4 GiB. We have seen none.
