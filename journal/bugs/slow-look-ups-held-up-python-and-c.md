# Slow look-ups held up Python and C

2027-01-09

**How it showed.** An independent tester of the clients cut a holder off, and its name server with it. `on_lost` came 4 s after the next holder had the lock. With look-ups of 5 s, or a round trip of 0.6 s under TLS, the C client never reached a group of nine.

**Cause.** `getaddrinfo` obeys no timeout. Python waited for it, and libcurl did when an attempt was ended. C also gave the look-up, TCP and TLS one second together.

**Fix.** Python connects in a thread, and stops waiting at the call's deadline. C leaves the look-up's thread to end by itself, and gives the look-up 7 s of its own.

**Test.** `TestAHolderWhoseLookUpsHangKnowsItsLockIsGone` and `TestACallWaitsOutADeadNameServer`.

**Cost.** One name that hangs costs a call in C 7 s.

**A second tester** showed that a TLS handshake of over a second still failed on nine. C now allows a second more for each majority that was too slow, up to two, since libcurl 7.88 does not say when TCP alone has connected. After a long outage each dead host can so cost 3 s: `TestCReachesAGroupOfNineOverALinkWithSlowHandshakes`.
By reading, Python has the same weakness once a single round trip takes over a second, and so has C for its requests.
