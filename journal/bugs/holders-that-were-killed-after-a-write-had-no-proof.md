# Holders that were killed just after a write had no proof of its loss

2027-01-09

**How it showed.** An independent tester of the core put one replica of three back, with its run directory. The write's other holder was killed just after the reply. When it returned it dropped the entry, and no epoch opened, in 14 of 21 runs.

**Cause.** A seal reached the mark a tick or two after the reply. Without it, the entry looks like a deposed leader's.

**Fix.** A sealed result waits for a *trace* (`traces.go`). Either so many seats have stored its entry that any majority has two of them, and then one rollback cannot lose it. Or two seats have stored its seal, and then one of them has proof.
A vote names the seal in its mark. A seal is written at once if too few seats keep up for the first kind of trace.

**Wrong guesses.** To set every dropped entry aside would raise the alarm for a loss after plain crashes. The first build always waited for two stored seals, which cost every write a sync and a hop.
It also stopped a star, whose points hear too few confirmations to make a seal. They now take a peer's.

**Test.** `TestHoldersThatAreKilledJustAfterAWriteHaveProofOfItsLoss`, and the mutant `vj`.

**Cost.** One number in each vote, in format 6. A reply waits for the sixth disk of nine, or the third of three, but for two ticks at most before the seal is written instead. A group of even size waits no longer than before.
A bare majority pays a sync and a hop for each write, and writes its mark twice for a renewal. With two of five dead, on five cores of a busy machine, the peak of `grid` fell from 54,800 and 50,400 ops/s to 50,200 and 44,900.
The median at 300 ops/s rose from 4.7 and 9.5 ms to 11.0 and 12.3. With all five up, the peaks were 45,600 and 39,400 before and 45,300 and 45,400 after, and the medians 5.1 and 8.2 ms before and 10.4 and 8.1 after.
