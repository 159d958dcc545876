# Python and C failed on a slow path

2027-01-09

**How it showed.** A tester delayed the path to a healthy group of nine. With a round trip of 520 ms no wait for a lock succeeded, and with 1,100 ms no read.

**Cause.** An attempt had 1 s, of which a lock's poll spent half. That doubled only after a round of all endpoints, which used up the call, and the next call began at 1 s again.

**Fix.** An attempt has 1 s, three usual waits, and any wait that it asked for. The usual wait is the shorter of the last two, so that one election does not make a client slow to leave a replica that hangs.
After a majority has been silent, across calls too, the next replica gets four times as long, and its answer is believed at once.

**Test.** `slow_test.go` in `test/controllers`.
