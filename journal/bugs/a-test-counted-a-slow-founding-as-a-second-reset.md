# A test counted a slow founding as a second reset

2027-01-10

**How it showed.** `TestGiveUpAfterEndsAWait` failed in two of the first four runs of [the gate in lanes](../testing/run-the-gate-in-lanes.md): it wanted one reset, and found two. No write was lost.

**Cause.** The group had `give_up_after` at 5 s from its first start. If one replica then starts late, the others give up on it, as that setting says, and the group begins with a reset.
A lane has eight cores, and had eight groups of nine starting in it beside two other packages. With one replica held back for 22 s, `b4ced4d7` gives just the first of the two records, and without the setting none.

**Fix.** The test gives its group the setting with the power cut, which is what it is about. Its wait and its demands are the same. The step `heavy` also runs one package at a time.

**Test.** That one.

## A wrong guess

The first failure was put down to other jobs on the machine, and the record was read as a second loss after the power cut. The first record has no previous epoch, which would have shown that it was the founding.
