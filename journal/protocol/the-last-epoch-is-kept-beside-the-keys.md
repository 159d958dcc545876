# The last epoch is kept beside the keys

2027-01-09

**Problem.** [Stamps fell](../bugs/stamps-fell-when-the-disks-forgot-an-epoch.md) when data and marks forgot an epoch and the clocks were behind. The manifests already rely on a third place, `keys/rN.kept`.

**How we knew.** A tester's script showed it on real processes, with old disks and with wiped ones.

**Options.** What to keep:

1. *Two numbers.* One corrupt file could then take every stamp to the horizon, or make a reset drop the whole state.
2. *The epoch's first entry.* Only its leader signs it, and it does not show that the epoch was ever sealed. A provisional reset must give up nothing.
3. *Any entry with the seal on it.* Every entry has the lineage, and the seal covers the entry's hash. A majority has signed all but the headroom, which is clamped.

**Choice.** The third, which we call a *landmark*. The seal replaces the note of 16 digits, which is still read where format 6 left one.

**The ceiling.** A fixed headroom that lasts for minutes is 30 million, which is 300 s of the timeline. Each blackout would put the index that far ahead of the clocks, and so spoil them as the last resort.
So it begins at 50,000, half a second of the line, and grows by the epoch's writes. A landmark is renewed when half is used: 16 times in the first 30 million writes, and then once in 15 million.
Only an epoch that has averaged over 50,000 writes a second, and ends within its first ten minutes, can have a ceiling above the line.

**Who waits.** If nobody did, a power cut just after an epoch's first answer would beat the sync: the mutant `lm3`. If the log writer stored it, a keys' disk that hangs would stop the log.
So it has a goroutine of its own, and results wait until a majority reports a ceiling that covers them. They wait for a second at most, and not at all for a disk that fails.

**Wrong guesses.**

- At first an epoch that began with nothing kept the old history away from every reset. The story of volumes that are mounted late then lost all its keys.
  The rule now holds only beside a blank majority. Disks that are put back after a wipe serve their data.
- We first meant a landmark never to fall. But one of an abandoned epoch would then stay for ever, and a reset months later would give up the group's history for it. A leader at work now replaces it.
- Spin found that a landmark which only a minority has kept can outrank a later epoch's, if the clocks are behind. Stamps still rise, but what the later epoch gave up can come back.

**Not done.** A landmark's seal proves that old disks have lost an entry, so it could turn their roll call into a reset that pages. That would also end all watches, even if the lost epoch had no write.
A landmark names only the last lossy reset, and not those before it.
