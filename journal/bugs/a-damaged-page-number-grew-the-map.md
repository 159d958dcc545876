# A damaged page number grew the map

2027-01-10

**How it showed.** In the gate's seed 41912784792003, a replica whose memory had been scrambled held 54 MB of disk for a state of 4 kB, and was still writing. No answer was wrong. It has not been shown on real processes.

**Cause.** A whole map has as many pages as the number of its last one says. That number was damaged while the savepoint waited, and only the largest store bounded it, at 400 MB. The code is older than `b4ced4d7`.

**Fix.** The last slot's number says the same. If the two differ, the map is given up, as after any other damage, and the next savepoint is whole.

**Test.** `TestADamagedPageNumberMakesNoLongFile` fails without the fix. The gate's seed passes with it.
