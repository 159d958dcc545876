# A log of the same lineage replaced sealed writes, and nothing was set aside

2027-01-09

**How it showed.** An independent tester of the core booted the voters on old disks while a standby was away with the only copy of a confirmed write.
The standby joined, and had nothing to export. Nor had a founder that had been revived from an old image, and had confirmed a write beside the real group.

**Cause.** A replica set its history aside only for a log of another lineage. A roll call of every voter keeps the lineage, though it asks no standby, and knows of no later manifest.

**Fix.** When a replica takes a log that is not known to run through its head, it also sets its history aside if the log lacks its seal.
So it does if the epoch differs, and the replica is a standby or its head is of another manifest.

What is left: a voter's later disk that comes back after a roll call on its older one is not set aside, if the group has since had an election and trimmed its log. It then looks like any old disk.

**Test.** `TestAStandbySetsAsideWhatARollCallOnOldDisksLacks`, `TestADiskThatARollCallDidNotSeeSetsItsSealedWritesAside` and `TestRevivedFounderYieldsToTheRealGroup`.

**Cost.** A standby that misses a blackout and falls far behind sets aside a history that may have nothing new.
