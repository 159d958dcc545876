# A large control frame silenced a slow sender

2027-01-09

**How it showed.** `TestFramesArriveWholeAndInOrder` failed as a 32-bit program on starved cores.

**Cause.** The sender encrypted a whole frame of 16 MiB before any byte left, and sent no ping meanwhile. After 6 s the receiver hung up, and the frame was lost.

**Fix.** It encrypts 64 KiB at a time, and sends what it has once a second.

**Test.** That test, unchanged. With twenty starved copies side by side, 6 of 10 failed without the fix, and 0 of 10 with it. Cores that are starved far more can still make it time out.
