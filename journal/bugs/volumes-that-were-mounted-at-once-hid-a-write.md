# Volumes that were mounted at once hid a write

2027-01-09

**How it showed.** A tester had three replicas confirm a write on the files below their mount points, and then mounted all their volumes together. The write was neither served nor set aside.
Copies from before a reset did the same, and so did a boot with the volumes mounted. A majority that could not write its records started on bare mount points.

**Cause.** Each replica took its volume without asking whether anybody else still had its writes. One with no volume kept no record, so it could not tell that a mount hid its files.

**Fix.** [A process keeps the directories that it began with](../storage/files-out-of-reach-are-a-machine-that-is-off.md), and moves only while a majority serves without it. Every replica writes a record before it stores anything.

**Test.** `TestLateVolumesAreSetAsideAndHideNoWrite`, `TestVolumesThatComeAfterAResetHaveTheirHistoriesSetAside`, `TestAMajorityThatBootsWithItsFilesHiddenWaits` and `TestAReplicaDoesNotBeginWithoutARecord`.

**Cost.** A majority that starts with its files hidden waits for an operator, and so does a replica that cannot write its first record.
