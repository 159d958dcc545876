# Two replicas gave up their checkpoints on one holder's word

2027-01-06

**How it showed.** An independent tester of [the last rule for unreadable files](one-unreadable-checkpoint-file-stopped-a-bare-majority.md)
gave two replicas of three an unreadable checkpoint file each, and cut the link between them. Both renamed their files. The third was
then lost, and the new epoch lacked keys, although the files were intact. The same rule also stopped a bare majority whose sound
replica was a checkpoint behind, even if the file was empty.

**Cause.** The checkpoint store opened all of its files or none, so a replica had to give a file up before it could fetch anything.
It did so if one peer held the data and a minority had trouble, but it could count only the peers that it heard.

**Fix.** No peer's word is needed any more. After 10 s the store opens without the file, leaves it where it is, and tries it four times a
second. Its blobs are fetched by hash like any that are missing. While a file is unread, its replica never says that a checkpoint is
lost, and salvages none. The file is renamed once every checkpoint that the replica keeps is whole without it. A directory of which
nothing can be read is moved to `checkpoints.unread`, and is tried in the same way. Replicas with such trouble ask each other for
blobs, although each counts the other as hung.

**Test.** `TestUnreadableCheckpointsAreNotGivenUpOnOneHoldersWord`, `TestUnreadableCheckpointsDoNotStopABareMajority`,
`TestAnUnreadableFileThatIsNotNeededDoesNotStopThePeerThatIsBehind` and `TestAShelfIsTakenBackUnderNewNamesOrGivenUp`.

**Cost.** A running replica that cannot read its checkpoint, and can get it from nobody, now stops voting after about 15 s. It used to
go on from memory until its log was full.
