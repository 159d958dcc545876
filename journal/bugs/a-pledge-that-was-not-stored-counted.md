# A pledge that was not stored counted

2027-01-10

**How it showed.** [A reviewer](../results/2027-01-10-a-review-of-the-changed-tests.md) saw, by reading, that a member which cannot write in `keys/rN.kept` pledges itself to each change that it is offered.
After a lossy epoch, two rival manifests could then each have a majority, though no file had been lost.

**Cause.** The member ignored the error, so that a group with such disks could still change its members.

**Fix.** It answers an offer only once it has written and synced the pledge. It does so at each offer, since a file that it can read may be left from a sync that failed.

**Test.** `TestAPledgeThatCannotBeStoredIsNotGiven` in `internal/config`, and the mutant `mb18`.

**Cost.** A change waits until a majority of the voters can write there, and the command names the others. A pledge that is stored and later lost [is still a limit](../../test/CASES.md#a-majority-that-loses-its-data).
