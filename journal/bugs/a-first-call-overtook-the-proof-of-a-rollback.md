# A first call overtook the proof of a rollback

2027-01-06

**How it showed.** An independent tester of the operator's tools had Keelhaul's client write a key, put all disks back, and let others write past the client's index.
The client's next read got the old value in the same epoch. The new epoch came a moment later. On three real processes 5 of 6 first calls were answered so, a write among them.

**Cause.** A replica passed the client's seal to its consensus node only as it sent the first reply. The client compares indexes, which prove nothing once others have written.

**Fix.** A stream's first replies wait for a verdict. If their seal is of the same ballot as the client's, and no lower, they leave at once, since a ballot has one chain.
If it is lower, the group has gone back. If there was an election in between, the replica runs an empty read behind the client's seal, and a node whose log
lacks the sealed entry answers nothing. Unless that read is answered in the same epoch within 3 s, the stream ends and the client tries again with its seals.
A write then has an unknown outcome, as across any reset.

A log that has been trimmed past a further election [cannot tell](proof-of-a-rollback-came-too-late.md), and the read is answered.
A replica that is behind or under repair sends the seal to the peer that runs the read. That peer can miss it, if it runs an earlier program, if its mailbox is crowded, or if it
has no entry of the new ballot yet. The call can then overtake the proof as before. Most of that [has since been mended](a-replica-that-was-behind-forgot-a-clients-proof.md).

**Test.** `TestASealFromBeforeAChangeOfKeysStillExposesARollback`, which no longer excuses the first read, `TestRepliesWaitForTheVerdictOnTheClientsSeal`
and `TestAProofReachesTheNodeThatRunsItsReadFirst`.

**Cost.** One more read before the first reply, for a client that connects with a seal from before an election. One new kind of forwarded frame, which earlier programs ignore.
