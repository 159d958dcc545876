# The largest value of a prefix was restored without its guard

2027-01-09

**How it showed.** It was an expected failure. `restore --prefix --replace` replaced a key that had just got a lease, if its value nearly filled a request.

**Cause.** A transaction had no room for that value, so the key was checked by one request and written by the next.

**Fix.** A put can bear the condition itself. That and its session do not count against its size, so such a value is restored without `--replace` too.

**Test.** `TestTheLargestValueOfAPrefixSparesAKeyThatHasJustGotALease`.

**Cost.** Format 5, for a field of a put.
