# A volume that was given up was one more old disk

2027-01-09

**How it showed.** An independent tester of volumes had r1 and r2 of three confirm a write while r3 was off, and then cut the power. Each of these lost the write, twice in two runs:

- r1 returned on an old disk, and r2's sound volume was mounted 30 s late. Nothing was set aside.
- r1 had given its volume up before the write, and that volume was mounted again. r2 returned on an empty disk, or merely late under `old_disks = 0`.

**Cause.** After 20 s a replica gave its volume up on the word of peers that had just booted, which is what a roll call exists not to trust. And a volume that came back
spoke in a roll call for the newer files that it hid. Both times the replica itself made one more bad disk. [Two earlier patches](volumes-were-given-up-too-late-and-too-often.md) had only counted such disks.

**Fix.** One rule, in both directions. A replica whose last files are out of reach, because a volume is missing or is mounted over them, is like a machine that is off. It takes other files only
when a majority serves without it, and has stored all that it may have acknowledged. It then starts on them as after a boot, so that it sets aside what they hold and the group lacks.
`go-on` may name a replica that has been unable to open its files since it started. The state of a volume that had come back is gone.
A replica that cannot write its record gives nothing up. No file is removed or renamed while a volume is away, and no last words are left.

A second tester broke the first form of this rule twice. We had let a replica without its volume count for the next one's majority, so a rolling restart moved every copy to a container's layer,
and a blackout lost all. Such a replica counts for none, as before. And the trial of whether the record could be written needed room, which a refill under the mount point had taken. It now writes in place.

**Test.** `TestAVolumeThatNeverComesIsGivenUpWhileAMajorityServes`, `TestAVolumeIsTakenBackThoughTheRecordsFileSystemIsFull`,
`TestARollCallWaitsForALateVolumeThatHasTheLastCopy`, `TestAVolumeThatComesBackAtABlackoutDoesNotSpeakForTheFilesThatItHides`,
`TestAVolumeThatWasDeclaredDeadHasItsWritesSetAsideWhenItComes` and `TestFilesAreNeededUntilAMajorityHasCaughtUpWithoutThem`.

**Cost.** A volume that dies in a blackout stops the group until an operator acts, as a dead machine does. So does one that was given up, and comes back in a blackout.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
