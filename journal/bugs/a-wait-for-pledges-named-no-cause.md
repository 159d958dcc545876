# A wait for pledges named no cause

2027-01-10

**How it showed.** A tester of changes of members had `member` wait for good: for pledges that were split, for one that could not be written, and for replicas of an earlier program. The message was the same each time.

**Cause.** It listed only who had not pledged.

**Fix.** It says of each voter whether it is away, gives no pledge, or is pledged to a rival, and what to do.

The wait stays. An order that voided the pledges of the dead would be a second `go-on`, and if one of them were only cut off, two manifests of one number could be signed. That undoes writes, while this wait harms no client.

**Test.** `TestAWaitForPledgesNamesEachCause`.

**Cost.** None.
