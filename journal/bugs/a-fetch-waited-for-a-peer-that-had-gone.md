# A fetch waited for a peer that had gone

2027-01-06

**How it showed.** CI's fresh seed 353898468202 failed: a bare majority served nothing for 4 s after its last fault. About one seed in 45,000 has failed so.

**Cause.** Two fetches for one record were lost, so the third was given 3.5 s, and went to a peer that had just died. A long wait ended only once *every* peer that had been asked was gone.
Besides, the simulator took the group for converged after a second in which it had happened to send no request, and so judged the stall as one that came after convergence.

**Fix.** The wait ends within a second of the going of any peer that was asked. That seed's stall is now 2 s. A change to how the simulator judges convergence was undone, since an independent reader found it less strict.
If only fetches to live peers were lost, the wait was still 4 s, [which has since been mended](a-lost-fetch-was-repeated-only-after-4-seconds.md).

**Test.** `TestALongWaitForAFetchEndsWhenAPeerThatWasAskedGoes`. The seed passes too.

**Cost.** One more fetch when such a peer goes, which may bring a second copy of a reply.
