# The first epoch could open twice

2027-01-09

**How it showed.** It was a listed limit, which an independent tester of the promises showed on nine processes. All disks went back to the bytes that `init` wrote.
A write that had been confirmed at epoch 1, index 21 was then missing at epoch 1, index 1.

**Cause.** A roll call opened no epoch if the disks said that the group was new. Old disks say that too.

**Fix.** Such a roll call opens an epoch like any other, unless a majority proves that it has never run. The proof is not on the disk: `init` and `up` leave each seat a ticket
in the default run directory, for this boot and ten minutes, and the seat's first start deletes it. Any two majorities share a seat, so the proof works once.
A seat that had its ticket takes an even incarnation, so no message or mark has a new field.

An earlier trial took every new group's epoch from the clock, and left no record. That broke each program that expects a local group's revisions to begin at 1, as etcd's do.
With no record it would also have let a watch run on over the loss, and given a lock away at once.

**Test.** `TestDisksThatGoBackToTheirFirstBytesOpenANewEpochEachTime`, `TestANewGroupStaysInTheFirstEpochOnlyIfAMajorityHasNeverRun` and `TestATicketIsGoodOnceAndNotForLong`.
The tester's case now gives a higher epoch and a higher index.

**Cost.** A group that is installed on other machines begins with a roll call's epoch, so its revisions have 13 digits, and its first locks wait as after a blackout.

**What is left.** A ticket is not deleted by a seat that runs where it cannot see it, as in a container. To open epoch 1 after such a run, a majority must go back to its
first bytes, and start as `init`'s user outside the container, within ten minutes of `init`.
