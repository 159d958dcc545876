# A failed ssh spent a seat's mark

2027-01-09

**How it showed.** An independent tester of installation piped each bundle to a reader that failed without reading. None of the nine bundles that were then made again had a mark, and none said so.

**Cause.** A write that fits a pipe's buffer succeeds though nobody reads it.

**Fix.** On Linux, `bundle` waits until the reader has read something or has left, and keeps the mark if it left with all unread. After three minutes, or a signal, it takes the mark, which is the safe side. A bundle without a mark says so. An ssh that reads and then fails still spends the mark: the sender cannot tell that from a delivery.

**Test.** `TestABundleThatNobodyReadsSpendsNoMark` in `cmd/keelhaul`.
