# Revisions keep to 14 digits, on one line for all groups

2027-01-08

**Problem.** An epoch opened at the time in microseconds, which has 16 digits. Lua prints numbers with 14, so a client
in Lua resumed its watch from a rounded revision, and missed changes. That took a reset. Once [every roll call opens an
epoch](every-roll-call-opens-an-epoch.md), it would follow every blackout.

**How we knew.** An independent tester ran such a client's arithmetic against a group that had been reset.

**Options.** The index must lie above writes of which nothing is left, so only a clock can give it.

1. *The highest seal and a margin.* Two rollbacks to the same disks give the same revisions. Mutant `c4` is this rule.
2. *A line from the group's founding,* at 100,000 a second. It lasts 31 years for each group. But the founding must be kept
   where no wipe reaches, groups of format 2 have none, and a new group's line lies below an old one's. So after a restore
   into a new group, fencing tokens that the old group gave after the backup would be given again.
3. *One line for all groups,* at the same rate, from a fixed day. It keeps no state, and a restore stays above its source.
4. *A line with an offset that the log carries,* for imports. The offset is lost with the log, so it helps only where a seal
   does too.

Only the third was built.

**Choice.** The third, from December 2025. Epochs open at 3.3 × 10^12 today, and reach 15 digits in 2057. A later program
cannot lower the line, but could bend it. Starting a year back leaves room for every group still in epoch 1, and for any
etcd that has written less than 100,000 times a second for a year.

**Wrong guesses.** That the old slack could stay. See below.

## An index that is ahead of the line

A burst can beat 100,000 writes a second, and an import can bring any revision. An epoch then opens above the highest seal,
and skips some indexes for writes that may have followed it. It used to skip as many as the index was ahead, up to 10^11.
That doubles the lead at each epoch. With a line ten times slower and an epoch at each boot, a machine that kept booting
would have reached 15 digits in a thousand boots. Now an epoch skips at most what the line has risen since the seal's epoch.
So the index never gains on the line except by writes: 30 blackouts in 30 s add about 3 × 10^6 to an import at 5 × 10^13. The
slack also grows with time, so two rollbacks to the same disks open at different indexes, which they did not before.

If eras are ahead of the clock, they do not measure time. The slack is then 10^10 at most, which allows 10,000 such epochs.

## Groups that have 16 digits

They must go on rising, so an index of over 14 digits stays on the old line. A seal shows it, or the state, or the backup
that is being restored. If nothing at all is left, no replica can know. So `init` writes `short_revisions = true`, and a
configuration without it takes the old line when there is no seal. A group of format 2 with short revisions keeps them
through any fault that leaves one seal.

## What is left

- Revisions can repeat if every record of some writes is lost, and the group had averaged over 100,000 a second since its
  last epoch opened, outage included. The bound was a million.
- A group with 16 digits falls to 13 if all its disks go back to before its first epoch, or if it was restored under
  `short_revisions = true` and then loses everything. The epoch rises in both cases.
- An index follows the era. If most of the clocks that a reset hears are over 30 years fast, it has 16 digits.
