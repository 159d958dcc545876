# Counters, epochs, and proof of a rollback

**Problem.** Any bounded counter can be found at its maximum, with a valid certificate. Something has to come next. And
clients must see epochs rise even after every machine is wiped.

**Options** (reasoned, not built).

1. Bounded labels, as in the literature. They always have a successor, but no total order, so a client cannot compare two.
2. A fixed limit, with wrap-around. A value just inside it forces the wrap, and any old high value that turns up later
   wins again. That needs a flush of the whole group, which is not wait-free.
3. A horizon that moves with the clock, and a reset whose certificate voids what lies beyond it.
4. The same horizon, with whatever is beyond it simply invalid wherever it is seen.

**Choice.** The fourth. No clock can bring the horizon nearer than a century after the program was written, so a sane
value is never void, and a replica may decide alone. A replica with a void mark is blank; if a majority is, the ordinary
reset follows. Nothing about voiding needs to be stored or certified. Replicas use the median of the clocks that they
hear, so those that are connected agree.

An era is at least the time in seconds, the epoch *is* the era of the reset, and the first index is the era in
microseconds. So one certified number gives all three, and a leader with a forged clock cannot choose any of them.

**Proof of a rollback needs no barrier.** Our design on paper compares a seal with the log after a read barrier, lest
the replica merely be behind. But only entries committed in their own ballot are sealed, and every later ballot's log
must have those. So a later ballot without the entry is proof, at once. A seal from a ballot higher than the group's
makes the leader step down; the next ballot is above it, and then it is judged.

**What failed.**

- After a restart in memory the median was zero for one tick, the horizon came nearer, and a mark near it was thrown
  away and later came back to life (seed 1374). A clock in the future did the opposite, and revived void records.
  A disk with counters that clocks could disagree about is now read only by a majority's clocks.
- A moving horizon lets a void value come back. An era just beyond it was dropped from the log but not erased, and a
  restart seconds later found it valid and above the new epoch: one seed in 200,000. A voter now ignores such a record if
  it is above its own promise. A replica that was absent can still bring one back; that costs a second epoch, and may
  cost the first one's writes, announced. Option 3 would have closed this too, so I chose the fourth too lightly.
- The model checker found that a reset must not take as founder an incarnation younger than its own ballot: see
  [the Spin model](05-spin-model.md).
