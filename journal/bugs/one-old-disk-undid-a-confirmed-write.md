# One old disk undid a confirmed write, in silence

2027-01-06

**How it showed.** An independent check of the promises gave one replica its own older disk, while the other four holders of a write were away.
The group served without that write, in the same epoch.

**Cause.** A replica that started believed its mark, and an old mark looks like a current one.

**Fix.** [A vote does not outlive a boot](../protocol/a-vote-does-not-outlive-a-boot.md).

**Test.** `TestOldDisksWaitForAHolder` in the simulator, and `TestOneOldDiskWaitsForAnotherHolder` on real processes.

**Cost.** When a majority has booted, the group waits for every absent machine. A replica needs a run directory, and the mark and the messages changed.
