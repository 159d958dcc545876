# Go's Router judged a fence in the wrong group

2027-01-10

**How it showed.** A tester of the clients sent `Put("north/switch", …).Fenced(Missing("south/crew-at-work"))` through a `Router`. It wrote, though that key existed in the group of `south/`.

**Cause.** The router looked at an operation's keys and a transaction's conditions, but not at a fence, so that was judged in the group of the write.

**Fix.** A fence is routed as any condition is, and so is the queue that a lock's condition compares. A request that spans groups is refused.

**Test.** Two cases in `TestRouter`.
