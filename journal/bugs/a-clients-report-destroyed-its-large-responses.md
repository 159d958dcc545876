# A client's report destroyed the large responses that it still waited for

2027-01-06

**How it showed.** An independent tester of the fixes to sessions broke connections while transactions returned 20 KB each. Hundreds had unknown outcomes. None was applied twice.

**Cause.** The fix that lets a report free small responses went through all of the session's rows, and took the pieces of large responses for buckets.

**Fix.** It stops before those pieces.

**Test.** `TestReportLeavesTheLargeResponsesThatItDoesNotName`.
