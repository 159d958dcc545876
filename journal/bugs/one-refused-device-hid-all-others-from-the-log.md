# One refused device hid all others from the log

2027-01-09

**How it showed.** A tester left one refused device retrying. A second was told to look in the replica's log, which never named it.

**Cause.** All refusals shared one limit, of a line in 30 s, which the first device always took.

**Fix.** Each certificate and cause is logged once in ten minutes, for up to 1,000 of them. The next line counts the rest.

**Test.** `TestADeviceThatRetriesHidesNoOtherRefusal`.

**Cost.** A stranger with many certificates can cause 1,000 lines in ten minutes, and so still hide a device for that long.
