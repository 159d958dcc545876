# A busy watch starved a C client's other callbacks

2027-01-09

**How it showed.** An independent tester of the clients made one call from a watch's callback, on keys that changed a little faster than it kept up with.
For 25 s neither a new setpoint nor a lost lock was reported, and `kh_poll` did not return.

**Cause.** A watch reported lines until it had none, and each call from its callback let more arrive.

**Fix.** It gives way after 20 ms, and the next turn does not sleep.

**Test.** `TestABusyWatchLeavesRoomForOtherWork`.

**Cost.** A slow watch now reads ahead up to its limit of 64 MiB even if its callback makes no call. A second tester saw a client grow from 12 to 70 MB. [That is mended](a-slow-watch-in-c-read-far-ahead.md).
