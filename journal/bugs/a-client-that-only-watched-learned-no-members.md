# A client that only watched learned no members

2027-01-09

**How it showed.** An independent tester of the operator's tools replaced all three replicas under `keelhaul watch`, the watch's own last. It then gave no event and no error.

**Cause.** A replica named the voters only in its replies to calls, and an open watch makes none.

**Fix.** A watch's next reply or sign of life names them after each change. The Go client adds those addresses. It forgets one only on the reply to a call, since a watch's replica may be cut off.

**Test.** `TestAClientThatOnlyWatchesOutlivesItsEndpoints`.

**Still open.** A client with no watch and no call during all the changes learns nothing. Three more faults of the same round have only expected failures, and no fix was tried:
a large write in Python stays with a silent replica, an added member cannot be moved by editing configurations, and `init --authority` cannot ask a dead group for its revocations.
