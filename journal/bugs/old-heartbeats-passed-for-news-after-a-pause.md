# Old heartbeats passed for news after a pause

2027-01-06

**How it showed.** An independent tester of [the first fix](a-replica-said-serving-after-a-pause.md) paused a replica on a busy machine. In 2 pauses of 5 it said `serving`
for up to 0.8 s while it was far behind. Its answers were right.

**Cause.** It said `catching-up` for 250 ms after it woke. But it first reads the heartbeats that waited in its sockets, and those say that it is current.

**Fix.** The 250 ms begin only when a majority has echoed a beat that the replica sent after it woke.

**Test.** `TestReplicaThatWakesFromAPauseDoesNotSayServing` and `TestNewsIsAsOldAsTheBeatThatAMajorityHasEchoed`.

**Cost.** After a stall of over a second, a replica says `catching-up` for one more round trip.
