# One client's large requests held up others of their size

2027-01-09

**How it showed.** An independent tester of the checks for stock clients saw transactions in JSON queue behind another client's. A turn for each size had mended that only for smaller ones.

**Cause.** The second reading of a message with many parts took one mutex for each size, whoever had sent it, and even after its call had ended. By reading, a padded renewal could make the port's loop wait there too.

**Fix.** Each size has room for 32,768 parts, and a client for half of that. The wait ends with the call, and the loop takes no turn. Names share 64 rooms, so one client in 64 still waits for a given other.

**Test.** `TestAMessageOfManyPartsWaitsForNoOneOtherClient` and `TestAMessageWaitsForItsTurnNoLongerThanItsCall`.

**Cost.** Two of the largest second readings can be in memory at once.
