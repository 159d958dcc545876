# A replica that a short roll call left out set nothing aside

2027-01-08

**How it showed.** In a story that was written with [last words](../protocol/last-words-shorten-a-roll-call.md), as a known bug. Eight of nine went back to the disks of an earlier shutdown, and went on without the ninth.
The epoch announced the loss. The ninth then returned with the last copy, and discarded it.

**Cause.** Only a reset started a lineage. We had not let a short roll call start one, since every machine that stopped before the last election would set its whole state aside.

**Fix.** Last words stay true on any disk, so a short roll call cannot lose part of an epoch, but only whole ones. The lineage names the epoch that it went on from. A replica of that epoch is merely behind, and any other sets its history aside.

**Test.** `TestReplicaThatAShortRollCallLeftOutSetsAForgottenEpochAside`, `TestReplicasThatAreOnlyBehindAShortRollCallSetNothingAside`; mutants `wi` and `wj`.

**Cost.** Two numbers in each entry after a short roll call. A replica that misses two epochs, or has stored the first entry of one that came to nothing, sets its history aside needlessly.
