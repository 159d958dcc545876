# A watch delivered another group's event

2027-01-07

**How it showed.** An independent tester of the Go client pointed its address at another group, with a proxy. In 6 of 2,700 such takeovers a watch that was just opening delivered that group's value, with no error. The 16,000th watch did so every time.

**Cause.** The client checked the group only on its stream of calls. A watch can be on another socket: gRPC dials again by itself, and a full socket gets a second.

**Fix.** A watch's stream names the group in its headers too, and the client breaks the connection if that is not its own. It cannot check an earlier replica, which sends none.

**Test.** `TestAWatchOnASecondSocketTakesNothingFromAnotherGroup`.

**Cost.** Two headers on each watch, which earlier clients ignore.
