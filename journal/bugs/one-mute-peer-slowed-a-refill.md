# One mute peer slowed a refill

2027-01-06

**How it showed.** An independent tester of [the fix for slow refills](a-slow-refill-fetched-the-same-records-again.md) wiped a replica of five, and held back one peer's replies to it.
The refill of 22 MB had taken 7 s. It now had not ended after 100.

**Cause.** The time that a reply took was counted from when the first peer was asked. So the wait for the mute peer was charged to the sound one, and tripled with each
fetch, up to 30 s. And the choice of a peer was not even: in a small group it nearly always fell on r1.

**Fix.** Only a peer that was asked first sets the wait. A peer that was slow, or was overtaken, is asked last until the log has no gap. The choice is even.

**Test.** `TestTheWaitForAMutePeerIsNotChargedToTheOneThatAnswers` in `internal/consensus`.
