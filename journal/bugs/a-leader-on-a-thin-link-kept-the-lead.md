# A leader on a thin link kept the lead

2027-01-06

**How it showed.** An independent tester of the core limited the link into the leader to 10 Mbit/s, with a short queue, under 15 Mbit/s of writes. The four sound replicas of five got almost no write through for as long as it lasted, and all said `serving`.

**Cause.** A batch must reach the leader to be ordered. The leader's heartbeats have a lane of their own and still passed, and all that it did order was committed. So neither it nor its followers saw anything wrong.

**Fix.** The followers have the batches that the leader lacks. One that for 5 s has seen batches of a majority of the seats wait unordered, while it had nothing to commit or apply and room in its log, takes part in an election as if the leader were dead (`neglect.go`).
The tester's script now shows stalls of up to 6 s and then a new leader, against 26 to 38 s and none (one machine).
Bad links of a minority cannot depose a leader, and neither can slow disks or state machines. The model of safety already lets a replica stand at any time, and the failure detector is not modelled.

**Test.** `TestOnlyALeaderThatAloneMissesTheBatchesIsReplaced`.

**Cost.** No format changes. If only a minority of the replicas have clients that write, such a leader still stays: their own links could as well be the thin ones.

**Later.** [That case was mended too.](a-leader-on-a-thin-link-stayed-if-few-wrote.md)

**Since.** A leader whose heartbeats are late too [gives way within a second](../speed/a-straggler-neither-leads-nor-fills-a-link.md).
