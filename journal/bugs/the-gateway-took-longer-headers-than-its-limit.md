# The JSON gateway took longer headers than its limit

2027-01-06

**How it showed.** An independent tester of the promises sent 9 KiB of headers, and was served. The documented limit is 8 KiB.

**Cause.** Go's HTTP server reads at least 4 KiB beyond the limit that it is given.

**Fix.** The listener adds the headers up itself, and answers 431.

**Test.** `TestLongHTTPHeadersAreRefused`.
