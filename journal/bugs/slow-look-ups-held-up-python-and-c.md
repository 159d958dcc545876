# Slow look-ups held up Python and C

2027-01-09

**How it showed.** An independent tester of the clients cut a holder off, and its name server with it. `on_lost` came 4 s after the next holder had the lock. With look-ups of 5 s, or a round trip of 0.6 s under TLS, the C client never reached a group of nine.

**Cause.** `getaddrinfo` obeys no timeout. Python waited for it, and libcurl did when an attempt was ended. C also gave the look-up, TCP and TLS one second together.

**Fix.** Python connects in a thread, and stops waiting at the call's deadline. C leaves the look-up's thread to end by itself, and times the three steps apart, with 7 s for the look-up.

**Test.** `TestAHolderWhoseLookUpsHangKnowsItsLockIsGone` and `TestACallWaitsOutADeadNameServer`.

**Cost.** One name that hangs costs a call in C 7 s. A single step of over a second still fails a group of nine within the default timeout.
