# A call that was refused elsewhere kept a client at a silent replica

2027-01-06

**How it showed.** An independent tester of the clients paused the home of a client that held a lock, while its name was over its budget and a put of 8 KB was being refused. The client lost the lock beside a sound majority, in three runs of three.

**Cause.** One late call at a time is copied to other replicas, and only its answer moves the client. That call was the put, whose copies were all refused. So the renewal was never copied.

**Fix.** Such a call gives up that part to any late call that has not been refused (`client/hedge.go` `scout`). The client then kept its lock in two runs of two.

**Test.** `TestALockOutlivesASilentHomeWhileAnotherCallIsRefused`.
