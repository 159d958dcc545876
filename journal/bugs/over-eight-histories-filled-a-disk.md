# Over eight histories filled a disk

2027-01-09

**How it showed.** An independent tester of the core gave a replica nine histories of 1 MB in all, beside a state of 10 MB. Seven restarts filled its volume of 700 MB.

**Cause.** The checkpoint store has pins for eight histories. With more it kept every file that it was opened with, so each start kept all the garbage of the last run for good.
The fix by which no history is deleted had brought that in.

**Fix.** The older histories share one pin, which a walk gives to the blobs of each in turn (`checkpoint/archive.go`). Nothing is cleaned until that walk has ended.

**Test.** `TestNoHistoryIsDeletedUnasked` restarts a replica with 24 histories twelve times, and bounds its files.
It used to demand that deleting the histories halve the files. There were 19 in each of six seeds, and so at most 9 could be left.
Seven of the 19 were this bug's garbage, so the test now names the 9.
