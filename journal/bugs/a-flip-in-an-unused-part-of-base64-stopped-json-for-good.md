# A flip in an unused part of base64's table stopped JSON for good

2027-01-08

**How it showed.** An independent tester's blind injection left a replica ready, but dropping every call in JSON. No answer was wrong.

**Cause.** Each such call compares base64's whole table with a copy, and gives up if they differ. The worker ends only when an *answer* from that table changes, and a flip in the entry of a byte that is no digit changes none.
So one guard refused for ever what the other never healed.

**Fix.** The check of the tables now makes the same comparison.

**Test.** `TestFlippedBitInATableEndsTheWorker` fails without that.
