# A stock waiter vouched for too much, so a token repeated

2027-01-09

**How it showed.** An independent tester of locks queued three of clientv3's candidates. The second led with the token 3, all disks went back, the second resigned, and the first campaigned again. It won with 3 too.

**Cause.** That the third had waited throughout showed only that the lock never reached it. The first needs a token above 3, and the third has 4 on its client, so both cannot keep their places.

**Fix.** A waiter vouches only for the key that was just ahead of it at the loss. It knows that from the note of its first read, or from history. Otherwise it goes to the back when the first key asks for way, and its read fails, so that its client asks for the new token. The holder is not refused. Once it has kept its place, a note spares it any further contest.

**Test.** `TestOnlyTheNextInLineShowsThatALockNeverPassedOn` is an ordinary test again. `TestHolderThatCallsAgainAfterABlackoutKeepsItsPlaceAheadOfAnyThatWait` demanded that such a waiter stay, and now demands its error.

**Cost.** After a harmless blackout too, a waiter of clientv3's gets `FailedPrecondition` if the holder calls again and a key between them has left or stepped back since.
