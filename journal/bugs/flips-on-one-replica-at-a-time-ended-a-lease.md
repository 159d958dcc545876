# Flips on one replica at a time ended a lease

2027-01-06

**How it showed.** The review of the admitted limits flipped a bit in one replica's timer of a lease of an hour, restarted that replica, and 35 s
later did the same to another. The lease ended.

**Cause.** Timers and stopwatches had no checksum, so one flip made a replica vote. The vote then stood until the next renewal.

**Fix.** A timer or stopwatch that fails its checksum starts again from what a majority has timed. The server keeps its last reading of the clock
twice. The votes on a lease lapse after 5 s, and a further millisecond for each lease that exists, unless they are repeated.

**Test.** `TestCorruptTimersOnOneReplicaAtATimeEndNoLease`.

**Cost.** A lease's row has one more number, in format 2. Each tick checks every timer's checksum, and a corrupt timer ends its lease a little late.
