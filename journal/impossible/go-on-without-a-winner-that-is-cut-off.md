# A roll call's winner that is cut off is one machine away after a blackout

2027-01-10

All nine boot and answer a roll call. Its winner is cut off before its first entry has left. The other eight are then [in doubt](../results/2027-01-10-a-review-of-the-changed-tests.md), until it returns or is declared dead.

**To copy its tail first** changes nothing. A candidate wins only once a majority has exactly its log (`wonRollCall`), so the tail has been copied. What the eight lack is its promise for the next ballot, and with it the proof that it holds nothing more.

**To use its earlier answer** could be made safe, but only if each of the eight also proves that it has neither booted nor noted an entry since. That is a fourth way to win a ballot, with new cases in Lemma 4, and signed state that must heal from any value.
It would help from the moment when all have promised to the moment when enough have stored the first entry, which is one round trip and one write. The same machine, cut off at any earlier moment after the blackout, gives the same doubt, and [no rule ends that](../../spec/CONVERGENCE.md#proved-checked-and-impossible).

So we did not build it. A tenth seat, or last words, end both cases: `TestTenOutliveAWinnerThatIsCutOffAsItsEpochOpens`.
