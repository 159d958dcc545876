# A late delete ended a mutex's next hold

2027-01-09

**How it showed.** As an expected failure, for which a reviewer proposed a ping. The network held a mutex's delete and its cancellation. The client unlocked by another connection and locked again, and then only the delete arrived.

**Cause.** Every hold of a mutex has the same key, and the replica could not know that the client had given up.

**Fix.** The replica reads the hold, pings the client, and deletes only that hold. A client sends a cancellation before it answers a later ping. So an answer on an open call shows that the hold is from before the client gave up, and it no longer matters how late the delete is. An Unlock of a bare key does the same.

JSON has no ping, and a proxy for HTTP/2 answers it itself.

**Test.** `TestAMutexsDeleteThatTheNetworkDelaysEndsNoLaterHold`.

**Cost.** One more round trip to the client for each delete of a key that is named after its lease. An independent tester saw the ping wait behind a large reply on a thin link. That Unlock timed out, as it did before, but it no longer freed the lock. We kept the fix, since the replica sees the same as with a late delete, and two holders are worse. `TestKnownBugAnUnlockWhosePingIsNotAnsweredFreesNothing` shows it. To spare the ping where the same connection made the hold has not been tried.
