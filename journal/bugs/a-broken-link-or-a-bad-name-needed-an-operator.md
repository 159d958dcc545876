# A broken link, or a name that could not be renamed, needed an operator

2027-01-06

**How it showed.** A check of the admitted limits made a stopped replica's mark, and then its data directory, a link that leads nowhere.
The replica never served again. A tester of disks found the same for a bad inode of the mark, of `log` or of `checkpoints`.

**Cause.** A replica waited for such a link before it even listened to its peers, and never renamed one, since
[all had once done so together](all-replicas-gave-up-their-files-at-once.md). And it could free a name only by renaming it, which ext4 refuses if the inode is bad.

**Fix.** The replica runs while it waits. After 20 s it renames the link, but only while a majority with sound disks serves without it, whatever
`give_up_after` says. A name that cannot be renamed gets a stand-in, `NAME.instead`, which is used for as long as it exists.

The data directory itself, and the directory of the mark, still need an operator (`TestKnownBugADataDirectoryThatCannotBeUsedNeedsAnOperator`).
The replica has been given no other place to write, so we know of no fix.

**Test.** `TestOnlyTheReplicasOwnBrokenLinksAreRescued`, `TestABrokenLinkIsGivenUpOnlyLateAndWhileAMajorityServes`,
`TestANameThatCannotBeRenamedGetsAStandIn` and `TestADirectorysStandInIsUsedInItsPlace`.

**Cost.** If one replica's volume is over 20 s late, the replica refills on the file system that held the link.
