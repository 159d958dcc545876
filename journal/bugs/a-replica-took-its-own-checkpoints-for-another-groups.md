# A replica took its own checkpoints for another group's

2027-01-06

**How it showed.** An independent tester of operations wiped two replicas of three, and gave the third's `log` and `spare` the wrong owner. After the lossy epoch,
`export` gave no keys, or found nothing set aside. The survivor's sound checkpoints were in a directory `foreign-…`.

**Cause.** [An earlier fix](files-that-gave-an-error-escaped-the-check-of-their-format.md) had a log that is given up unread take its checkpoints with it, unless the
spare copy shows whose they are. It did not ask the checkpoints.

**Fix.** Each of their files begins with a guard under the group's key. If one does, they stay, and so do the histories. If none can be read they are still moved,
which keeps them from being overwritten. The log then says that they *may* be another group's, and the guide says how to export them.

**Test.** `TestCheckpointsBesideALogThatWasGivenUpShowWhoseTheyAre`.
