# A replaced machine answered stale reads

2027-01-06

**How it showed.** An independent tester of the core replaced a machine that was cut off, but still running. Later the network split, with that machine and one
follower on one side. The old machine answered reads with an old value and a lower index, while the leader and the replacement confirmed writes.

**Cause.** A read's votes were counted by the reader's own roster, which still named the old machine. The reader then caught up to the read's position, through the
very entry that replaced it, and ran the read without counting again.

**Fix.** A read that has not run loses its position when the roster changes, and its votes are counted again.

**Test.** `TestReplacedMachineThatStillRunsAnswersNoStaleRead`.
