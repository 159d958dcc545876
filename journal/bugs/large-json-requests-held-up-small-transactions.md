# Large requests in JSON held up small transactions

2027-01-09

**How it showed.** An independent tester of [a fix](a-flip-in-a-small-message-or-a-table-went-unseen.md) sent 3 MB of JSON on each of 12 connections. Another client's transaction of 100 puts took 1.6 s, and had taken 0.07.

**Cause.** To bound their memory, the second readings of all messages with many parts shared one turn.

**Fix.** There is a turn for each fourfold in size. Messages of a like size still wait for each other.

**Test.** `TestAMessageOfManyPartsWaitsForNoFarLargerOne`.
