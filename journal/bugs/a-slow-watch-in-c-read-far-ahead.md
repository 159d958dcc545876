# A slow watch in C read 64 MiB ahead

2027-01-09

**How it showed.** An independent tester of [an earlier fix](a-busy-watch-starved-a-c-clients-other-callbacks.md) saw a controller grow from 12 to 70 MB behind a slow callback.

**Cause.** Each turn read the socket, whatever the watch had yet to report.

**Fix.** The transfer is paused while 256 KiB with a whole line wait.

**Test.** `TestASlowWatchReadsLittleAhead`.

**Cost.** A replica that dies meanwhile is noticed only once the watch has caught up.
