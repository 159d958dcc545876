# Under TLS, a watch in Python or C never got its snapshot over a very thin link

2027-01-10

**How it showed.** A tester of the clients watched 600 KB of keys over 64 kbit/s. In 5 of 5 runs nothing came of it in 150 s, with no error, while the link stayed full. A bare HTTP client had it all in 75 s.

**Cause.** Silence was judged on decrypted bytes. A replica's records grow to 16 KB, and below about 110 kbit/s one takes longer than the 1.2 s that a silent replica is given. The patience doubled until one line got through, which reset it.

**Fix.** Bytes that arrive at the socket are a sign of life. Python times each wait for the socket, and not a whole record. C asks the kernel when data last came, just before it would give up. Both now take 75 s.

**Test.** `TestASnapshotCrossesAThinLinkOnce`. Its first version allowed twice the value's size, and passed without the fix, since the first attempt broke off early.
