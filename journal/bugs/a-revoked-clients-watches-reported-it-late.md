# A revoked client's watches reported it late

2027-01-09

**How it showed.** An independent tester revoked a Go client that had 2,000 watches. In 3 of 10 runs some had not ended after 20 s. We saw that in 2 of 8, and 8 s in a third.

**Cause.** A watch learnt of the revocation only if it was waiting for the very connection that was refused. One that was asleep between two tries needed a refusal of its own, and the client dialled ever more slowly.

**Fix.** The client notes when a revocation was confirmed, and each watch that began before then ends at its next try. In 12 runs all had ended within 0.1 s.

**Test.** `TestEveryWatchOfARevokedClientIsToldOnceOneIs`.
