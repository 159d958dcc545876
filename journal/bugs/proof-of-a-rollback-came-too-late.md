# Proof of a rollback came too late

2027-01-06

**How it showed.** An independent check of the promises counted this admitted limit as a broken promise. A group that had gone back unawares ignored the seal that
proved it, once the log had been trimmed past the seal's position. Under load that takes seconds. No epoch ever announced the loss.

**Cause.** A seal was compared only with the entry at its position.

**Fix.** Each entry says at which position its ballot began. A rollback is always followed by a new ballot, which begins at or below the lost position. So a seal of
another ballot within that span is proof, however much of the span has been trimmed. The fact is in the entries, and not in a replica's memory, so that all replicas judge alike.

If there is a further election, and the log is trimmed past that too, the proof is still ignored. No bounded log can remember the ballots of all positions.

**Test.** `TestProofOfARollbackCountsAfterItsPositionIsTrimmed`. What is left is `TestKnownBugProofOfARollbackComesTooLateAfterAnElectionAndATrim`.

**Cost.** One more number in each entry, on the wire and on disk.
