# A forwarded read ran though its proof was lost

2027-01-07

**How it showed.** The developer of [an earlier fix](a-replica-that-was-behind-forgot-a-clients-proof.md) read it in the code, and showed it with two batchers. A replica forwarded a client's seal and the read that waits for the verdict on it.
Only the read arrived, and the peer ran it. In a group that had gone back, the client would have been answered before the new epoch. This has not been seen on real processes.

**Cause.** The seal and the read are two frames, and a connection that is replaced loses some frames. Nothing in the read's frame said that a seal belonged to it.

**Fix.** Tickets have always been odd. A batch with proofs now has an even one, which includes their number, and each proof's frame bears that ticket. A peer that lacks one of them refuses the batch, and the reads are tried again.
Earlier programs only hand a ticket back, so the version of the wire stays. One frame for seals and reads would have been of a kind that they do not answer.

**Test.** `TestAForwardedReadIsRefusedIfAProofWasLost` loses every subset of the frames of two batches. `TestProofsOfAnEarlierProgramStillComeFirst` has the frames of an earlier program.

**Cost.** The other reads of that batch are refused too.

**Still open.** The proof can be lost as before if either replica runs an earlier program: `TestKnownBugAnEarlierProgramsReadRunsThoughItsProofWasLost`.

**Since then.** No earlier program runs beside [format 3](../storage/format-2-opens-in-place.md), so the expected failure is gone.
