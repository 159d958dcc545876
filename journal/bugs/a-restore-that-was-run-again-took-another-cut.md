# A restore that was run again took another cut

2027-01-10

**How it showed.** A tester of the operator's tools interrupted `restore --prefix --at 4s`, and ran it again as it advised. That time now lay after the mistake. The command changed nothing, and exited 0.

**Cause.** Each run reads a relative time anew, and neither named the cut that it took.

**Fix.** A restore from a mirror names its cut and that cut's stamp before any change, and again in its advice, as `revert` does. The same words still mean a later moment in a later run, which nothing can tell from a new wish.

**Test.** `TestARestoreThatIsCutShortNamesItsCut`.

**Cost.** A line on standard error.
