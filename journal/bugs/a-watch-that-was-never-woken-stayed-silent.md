# A watch whose goroutine was never woken stayed silent

2027-01-09

**How it showed.** After one of an independent tester's 4,672 blind injections, a watch was silent for good while its replica said `serving`.

**Cause.** We do not know what that injection hit. A channel that has lost its waiter gives the same symptom, and nothing checked for that.

**Fix.** Each poll looks for a stream that sleeps though its bell has rung. After 100 polls it ends the stream, and after 200 its connection. A goroutine that is lost anywhere else is not found.

**Test.** `TestAStreamWhoseGoroutineIsNeverWokenEnds`.
