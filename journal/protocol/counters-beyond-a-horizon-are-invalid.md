# A counter beyond the horizon is invalid wherever it is seen

2027-01-04

**Problem.** Any bounded counter can be found at its maximum, with a valid certificate, and some value has to come next.
Clients must also see epochs rise even after every machine is wiped.

**How we knew.** Not recorded. The options were reasoned about, and the rejected ones were not built.

**Options.** (1) Bounded labels, as in the literature. They always have a successor, but no total order, so a client
cannot compare two. (2) A fixed limit, with wrap-around. A value just inside the limit forces the wrap, and any old high
value that turns up later wins again. That needs a flush of the whole group, which is not wait-free. (3) A *horizon*, a
limit that moves with the clock, and a reset whose certificate invalidates what lies beyond it. (4) The same horizon,
with any value beyond it simply invalid wherever it is seen.

**Choice.** The fourth. No clock can bring the horizon nearer than a century after the program was written, so a sane
value is never invalid, and a replica may decide alone. A replica with an invalid mark counts as having no mark. If a
majority does, the ordinary reset follows. Nothing about invalidation needs to be stored or certified.

**Wrong guesses.** We chose the fourth option too lightly. A moving horizon lets an invalid value become valid later,
which the third option would have prevented (see below).

**Since then.** An epoch opens on [a slower line](revisions-keep-to-14-digits.md) than the time in microseconds.

## One number gives the era, the epoch and the first index

Replicas use the median of the clocks that they hear, so connected replicas agree on the horizon. An era is at least the
time in seconds, the epoch *is* the era of the reset, and the first index is the era in microseconds. So one certified
number gives all three, and a leader with a forged clock cannot choose any of them.

## Proof of a rollback needs no read barrier

Our design on paper compared a client's seal with the log only after a read barrier, in case the replica was merely
behind. But only entries committed in their own ballot are sealed, and every later ballot's log must have those entries.
So a later ballot without the entry is immediate proof of a rollback. A seal from a ballot higher than the group's makes
the leader step down. The next ballot is above the seal's, and the seal is checked then.

## What failed

- After a restart in memory the median clock was zero for one tick. The horizon came nearer, and a mark near it was
  discarded and later became valid again (seed 1374). A clock in the future did the opposite, and revived invalid
  records. A disk with counters that clocks could disagree about is now read only by the clocks of a majority.
- An era just beyond the horizon was dropped from the log but not erased. A restart seconds later found that era valid,
  and above the new epoch: one seed in 200,000. A voter now ignores such a record if it is above the voter's own
  promise. A replica that was absent can still bring such a record back. That costs a second epoch, and may cost the
  first epoch's writes, with an announcement.
- [The Spin model](../testing/model-the-protocol-without-channels.md) found that a reset must not take as a founder an
  incarnation that is younger than the reset's own ballot.

**Since then.** Eras could run ahead of the clock, so [an era now waits for its second](an-era-waits-for-the-clock.md).

`TestKnownBugABallotThatTheHorizonHasPassedUndoesAnEpoch` shows the absent replica's case. No fix has been built. A margin inside the horizon would only move the edge.
The reset's entry could name the eras that it condemned, but its founders have by then dropped those marks unread.
