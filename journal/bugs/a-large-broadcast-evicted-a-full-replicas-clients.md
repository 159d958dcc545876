# A large broadcast evicted a full replica's clients

2027-01-10

**How it showed.** A tester filled a replica that had 32 MiB for connections with 3,042 watchers of one key, and put 20 KiB there. It closed 156 of their connections, and 276 after four such puts.

**Cause.** A parcel of over 16 KiB is encoded by a passing goroutine, which was charged 16 KiB of `connection_memory` while it ran. A broadcast starts one for each watcher at once, and a full replica has only a sixteenth to spare.
While each watcher had its own goroutine, that was paid for when it connected.

**Fix.** That goroutine has no charge of its own. It never waits, and its parcel has reserved four times its size in the room for replies. None of the 3,042 is closed.

**Test.** `TestALargeEventTakesNoRoomFromConnections` fails without the fix.
