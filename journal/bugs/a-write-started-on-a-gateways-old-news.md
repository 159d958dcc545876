# A write through a gateway started half a second after its client had given it up

2027-01-10

**How it showed.** The gateway's author listed it as a limit. In a story, the link held a put for 70 ms. Its client hung up and wrote the key by another path, and the first put then undid the second.

**Cause.** One number said both how long a link may be silent and how long a write may take to start: 0.5 s and two round trips. The client's deadline did not travel, and a withdrawal waited 100 ms and could be held like the write.

**Fix.** A write starts only under a *permit*, which lasts for the link's quickest recent round trip, a quarter more, and 50 ms, and never past the client's deadline. At each tick the gateway looks at its writes' clients.
It withdraws those that have left, and renews the others' permits once any write is later than a round trip. Without a permit a write keeps its place, as one does whose client's socket is unread.
A shorter life alone would have sent every write of a busy replica to the back of its queue. A permit at every tick would have cost a far link 24 packets for each write.

**Test.** `TestAWriteDoesNotStartOnOldNewsOfItsClient` and `TestAWriteKeepsItsPlaceWhileItsClientWaits`, with the mutants `gw1` and `gwc`.

**Cost.** A write that waits at the replica for over 50 ms may wait up to a round trip more. The news of a hang-up still takes time to travel, so a write can start in that time.
