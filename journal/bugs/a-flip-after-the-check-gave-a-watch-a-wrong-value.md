# A flip after the check gave a watch a wrong value

2027-01-07

**How it showed.** An independent tester of memory corruption flipped bits blindly in one replica of three, under load. Once in about 1,500 injections a watch of Keelhaul's own client delivered a corrupt value of 680 KB, with no error.

**Cause.** The broker checked an entry's changes, waited for its mutex, copied each event, and only then took the checksum that guards the event from there on. A flip in between got a valid checksum.
A flip in a key could also keep the event from its watchers. Pages of history had the same gap.

**Fix.** The checks overlap. An event is summed before it is copied, and the bytes that it was decoded from are checked again afterwards. If they have changed, the streams end, and their clients resume.
An event's revisions and lease are decoded into numbers of their own, which are not checked a second time.

**Test.** `TestChangesThatAreDamagedAfterTheirCheckEndTheStream`, `TestHistoryThatIsDamagedAfterItsCheckIsNotSent` and `TestResponseCanBeCheckedAgain`. On real processes the tester's aimed flips gave 4 wrong events in 123 tries before, and none in 338 after.

**Cost.** A replica with watches hashes each entry's changes twice more, and each page of history once more.
