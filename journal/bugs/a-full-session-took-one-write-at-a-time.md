# A session that was full of small responses took one write at a time

2027-01-06

**How it showed.** The tester of the fix for [forgotten responses](sessions-forgot-large-responses.md) kept 3,000 transactions in flight that each
returned 10 KB. What had taken 0.9 s took over 30 s, and a quarter of the writes failed.

**Cause.** A client's report of the writes that have ended freed only large responses. Small ones stayed until the floor passed them, and refused
writes held the floor down. So the session stayed full, and took only its oldest write.

**Fix.** A report also empties the places of small responses. The places stay, so a late copy is still refused.

**Test.** `TestWritesGoOnInASessionThatIsFullOfSmallResponses`, in `client`.

**Cost.** A client that has far over 16 MiB of writes' responses under way is still slowed by refusals. While a thousand of its calls are refused, new
ones fail with `ErrBusy`: 5 to 8% of them in the tester's load, which now takes 0.7 s.
