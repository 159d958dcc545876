# Watch requests that asked for nothing stopped the group

2027-01-06

**How it showed.** An independent tester of [the fix for tiny JSON requests](tiny-json-requests-stopped-the-group.md) kept sending empty requests on 600
watch streams, with a limited certificate. On four cores of one machine no write was answered for as long as that went on, and leaders changed.

**Cause.** An empty request, or the cancellation of an unknown watch, waited for nothing. So each stream was a goroutine that could always run, and the
consensus node waited behind all of them.

**Fix.** Such a request waits for an answer from the group, as a request for progress does. In the same flood the longest gap between writes is now 0.3 s.

**Test.** `TestWatchRequestsThatAskForNothingWaitForTheGroup`.

**Cost.** Cancelling an unknown watch holds up its stream's later requests for one read.
