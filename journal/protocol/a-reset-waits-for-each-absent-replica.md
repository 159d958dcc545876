# A reset waits for each absent replica, and yields to survivors until it has a seal

2027-01-05

**Problem.** A reset could destroy data that a sound replica held, or come two minutes late.

1. Its 10 s of grace ran from the moment when the replicas decided that a reset was needed. Once a refill had lasted
   10 s, a pause of 3 s in the only survivor let the replicas without a mark reset again on what they had. On real
   processes that lost 53% and 60% of 400,000 keys.
2. A reset to the empty state that never committed still outranked four survivors with complete data that came back
   later.
3. One hung disk held a reset up for 119 to 122 s.
4. A leader made by a reset could commit nothing for 118 to 122 s, because its commit point reads as zero when the log
   is trimmed up to it.

**How we knew.** A review aimed at each case. A million random seeds had passed, because they asked only that a loss be
announced.

**Options.** For 1: add a second condition on each peer's silence, or replace the one timer by a timer for each seat.
For 3: excuse any replica that has not read its disk after 10 s, which would supersede a sole survivor with a slow disk;
or have each replica say how many reads its disk has completed. For 2:

| option | why not |
| --- | --- |
| Survivors refuse a later epoch until it has a seal | the founders that had no mark commit it without them |
| An epoch yields to survivors until its first write | leases and settings are writes that do not move the index, so "no write yet" is not visible in a seal; and two survivors with different logs could take turns |
| **Everybody refuses an unsealed reset while a replica that missed it reaches further** | chosen |

**Choice.** A timer for each seat, which starts again whenever that seat answers with a disk that works. That fixes 1
and 3 with one rule. For 2, the reset's entry says how far its candidate reached, and is *overtaken* if a replica that
is no founder reaches further before the epoch has a seal. For 4, the leader looks at the ballot of its commit point.
Survivors that return after the seal are too late for any rule, since clients may have written by then. Their data is
set aside.

The simulator now fails a *needless loss*: an epoch that is sealed without an acknowledged entry which an uncorrupted
replica held, if that replica was within reach in the 9 s before the reset or in the second before the seal. It takes
all of that from its own records of the network and the disks.

**Wrong guesses.** That an overtaken replica would by itself be the last to become a candidate, since its turn is last.
But turns count from when each replica's own timers ran out, and its timers had run out long before, so it reset again
on the same empty state. The new check found that in its first 600 seeds. Worse, we let any overtaken replica be grounds
for another reset. Comparing the code with the Spin model showed that this lost a write with one damaged disk: two
founders that had missed the rest of their epoch turned a true doubt into a reset. Now an overtaken replica counts as
one corrupt replica, as it did before the reset, and a precaution is never overtaken. We then judged a loss when the
reset was opened, which blamed a frozen candidate whose entry nobody took.
