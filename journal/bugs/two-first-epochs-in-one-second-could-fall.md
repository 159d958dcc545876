# Two first epochs in one second could fall

2027-01-10

**How it showed.** In the simulator, [a reviewer](../results/2027-01-10-a-review-of-the-changed-tests.md) put a new group's whole machine back to its first bytes, again and again. The clock was right, and yet some epochs were below the one before.

**Cause.** A roll call lets the second pass in which its candidate started, since a forgotten epoch may have opened in it. A new group was exempt, as having no earlier epoch.
But its proof of that can come back with a snapshot. Two epochs then had one era, and only their random digits ordered them.

**Fix.** A first epoch lets that second pass too. It still waits for no unset clock.

**Test.** `TestFirstEpochsInQuickSuccessionRise` in `internal/lab/sim`, and the mutant `vl`.

**Cost.** A new group serves up to a second later, and half a second on average.
Every story's timing moved. That showed [a bug in resets](a-survivor-that-had-just-read-its-disk-took-a-reset.md), and hid the mutant `cg`, whose story is a race that it loses in about one seed of 16.
It now names the story of a voter that fetches, which caught it in 12 of 12.
