# A watch with one slow endpoint was late after an outage

2027-01-07

**How it showed.** An independent tester of [an earlier fix](a-watch-stayed-patient-after-an-outage.md) put a replica behind a link whose first byte takes 4 s. After an outage of a minute,
a watch with that one endpoint went on after 49 to 63 s, against 12 to 23 before the fix.

**Cause.** After many silent tries only every eleventh waited long enough for such a link. Eleven makes the long wait fall on each of nine endpoints in turn, and a shorter list does not need so many.

**Fix.** The number follows the list: every try with one endpoint, every third with two, every fifth with up to four, and every seventh with up to six. Lists of seven or more are as they were.

**Test.** `TestAfterALongOutageAWatchWithFewEndpointsSoonWaitsForASlowOne`, in `client`.

**Cost.** After a long outage, a silent replica of a short list gets the long wait of 12 s more often.
