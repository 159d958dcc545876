# A mirror spliced two audit trails

2027-01-10

**How it showed.** A tester of the operator's tools erased a trail while the mirror was stopped, and began it again. `audit --from` lacked three of six changes, and did not say `incomplete`.

**Cause.** Only a lower count told a new trail from the old.

**Fix.** The cursor has a hash of the last record that was read. If the group has another under that number, the trail is read from its start, and the cursor tells the reader to forget the old one.
If just that many records have been dropped, their time tells. If more have, the numbers show a gap. A name for each trail in the state would be simpler, but changes what replicas store.

**Test.** `TestATrailThatWasBegunAgainIsNotSplicedToTheOld`.

**Cost.** One more look-up for each trail in each piece. The first piece after a cursor of an earlier program has no hash to go by.
