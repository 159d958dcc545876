# Retries kept a crowd from ever being served

2027-01-06

**How it showed.** The review of CI ran `TestCrowdOfWideRequestsIsServedInTurn` on a seventeenth of a processor. After five minutes 93 of its calls
had still failed.

**Cause.** A batch that timed out in the log was still applied, and its clients sent it again within 250 ms. So the state machine's queue stayed
longer than the deadline.

**Fix.** After a write times out behind the state machine, its replica lets only one write await a reply, and each answer allows more
(`batcher/window.go`). Renewals are exempt.

**Test.** `TestCrowdOfCostlyWritesIsServedDespiteItsRetries`.

**Cost.** After such a timeout a replica needs about ten round trips to take its full load again.
