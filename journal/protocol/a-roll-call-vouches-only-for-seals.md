# A roll call vouches only for seals

2027-01-08

**Problem.** A busy watch ends as compacted at a blackout that lost nothing. Its last event was sealed in memory, but the seal had not reached any mark.

**How we knew.** [An independent tester](../results/2027-01-08-attempts-to-break-the-five-rules.md) saw it at about half of the epochs. The watch reads again, which is safe.

**Options.** None was built.

1. *Vouch for what lies under the heads of a majority, in its own ballot.* That is unsound. Catching up needs no leader, so old disks fetch a deposed leader's
   entries before they promise, and a roll call even demands that a majority is level. Their heads then cover an entry that was never committed, and whose index a lost write had.
2. *Keep, in the mark and the heartbeat, the last head that a replica held as a voter in that head's ballot.* A majority of those proves a commit, however old the disks are.
   But it is one more field to be corrupted and restored. It also gives a position where the record needs an index, which only applying the log tells.
3. *Hold each event until its seal is on a disk.* That adds a sync to every watch.

**Choice.** Leave it. The second is the way, if reading again after a blackout proves costly.

**Wrong guesses.** The first option looked like Raft's rule for commits. There a follower takes entries only from the leader of its term.
