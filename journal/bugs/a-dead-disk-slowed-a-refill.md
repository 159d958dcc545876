# A peer with a dead disk slowed a refill

2027-01-08

**How it showed.** A story of the simulator failed on a seed that another change had drawn: a refill took 33 s, where most take 3 to 6.

**Cause.** A replica whose disk hangs at its start is present, and answers no request for blobs. What the others had refused was asked of it again and again, which held part of the window and kept the round from ending.

**Fix.** While a leader is at work, a replica that needs a newer checkpoint asks only peers that have started. The slowest of 24 seeds then took 9 s.

**Test.** `TestDeadDiskDoesNotKeepARefillOnADeletedCheckpoint`, in `internal/lab/sim`.
