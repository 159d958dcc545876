# A reset opened the empty state, though the survivor was present

2027-01-06

**How it showed.** The review of consensus cut the power while a replica was catching up, wiped the majority, and started that
survivor 3 s late. None of 5,000 keys was left.

**Cause.** A replica may store the entry that names a checkpoint before it has saved that checkpoint. The empty replicas asked only
for the named checkpoint, which nobody had, and not for the survivor's older one. Each replica also counts the wait for the absent
from its own start, and left a better candidate only a second. So an empty one stood first, and went on from nothing.

**Fix.** When no log can win and nobody has a base whole, a replica follows the log down to the base before, and fetches that. And
it leaves the reset for up to 10 s to a peer that reaches further, which matters when only that peer's memory has the data.

**Test.** `TestSurvivorThatHadNotSavedTheBaseIsNotPassedOver` and `TestResetIsLeftToASurvivorThatJoinsLate` in `internal/lab/sim`.

**Cost.** A reset comes up to 10 s later if the replica that can save most does not stand.
