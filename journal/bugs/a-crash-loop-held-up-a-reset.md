# A crash loop held up a reset

2027-01-06

**How it showed.** The review of consensus wiped five replicas, and had a sixth die within a second of each start. Nothing was
served for as long as that went on.

**Cause.** A reset waits for a replica that is reading its disk, and for one that has just gone silent, since either may have the
last copy. Each start and each death began one of those waits again.

**Fix.** Once a replica has started more than three times without finishing its check, its returns do not count until one has
lasted 5 s.

**Test.** `TestCrashLoopDoesNotHoldUpAReset` in `internal/lab/sim`. `TestSurvivorThatGetsOutOfACrashLoopIsWaitedFor` guards the other side.

**Cost.** A reset may go ahead without a replica that is in such a loop. What that replica holds is then set aside.
