# `leader` and the Go client disagreed on who held a lock

2027-01-10

**How it showed.** After a plain blackout, a tester of the clients saw a Go client make 75 fenced writes while `leader` said for 15 s that nobody held the lock. And `keelhaul lock --ttl 3s --grace 40s` was named 36 s before it held it.

**Cause.** The wait after a loss had two judges. The client went by its own grace, and by how long it had known the epoch if that was longer than the group's count. `leader` went by the group's count and the lease's TTL.

**Fix.** The Go client writes its verdict on its key, as a note, before it returns the lock, and `leader` goes by that note. A key that is put after the wait bears it from the start, so an ordinary lock takes no further request.
Both writes hold in one epoch only. A key that still says that it waits no longer passes for the leader with which a later epoch opened.

A reviewer had read of a third case. If a candidate's key had gone by the time that its note was read, its TTL counted as 0, and so its wait as over. The TTL now comes from a read of the past. If the lease has gone too, the key is not named.

**Test.** `TestALockIsNamedJustWhileItIsHeldAfterALoss`, `TestAWaiterAtTheHeadDoesNotPassForTheLeaderWithWhichALaterEpochOpened` and `TestACandidateThatWithdrewDuringTheGraceIsNotNamedAfterwards`.

**Cost.** After a loss, an Observe that lags skips a leader whose lease has ended already. A Go program that was built before this puts no note, and is judged as it was.

## The other cure

The client could have waited for the group's count alone. But that count begins with the epoch's first lease, so a client that had known the epoch for hours could wait a whole TTL, and a grace other than the TTL would still have had to go on the key.
