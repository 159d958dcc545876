# Closed clients left their sessions

2027-01-06

**How it showed.** An independent tester of the clients had 70,000 clients write once and close. The sessions of nine live clients that seldom wrote were evicted.
One replica was then paused, and the three clients that used it got an unknown outcome for their next write, after 10 s.

**Cause.** `Close` did not end the client's session, and sessions never expire. Each `keelhaul put` left one, so in time the table was always full.

**Fix.** `Close` ends the session. Clients that crash still leave theirs, until they are evicted or an epoch opens.

**Test.** `TestAClientThatClosesEndsItsSession`.

**Cost.** A client that has written takes one more round trip to close, and at most 250 ms.
