# A straggler's successor is chosen by a longer record, and may give way at once

2027-01-08

**Problem.** Four replicas of nine, with the leader, lose 5% of their peers' packets. The leader gave way to another victim, which was then left alone for 5 s. In two runs 34% failed.

**How we knew.** A trial build recorded every peer's silence and delay at each tick. A sound replica found a victim late in 30% of its ticks, and another sound one in 6%.
A score falls by one in each tick that is not late, so it kept dropping below the limit. A victim needs only two sound replicas' pre-votes beside the other victims'.

**Options.**

- *Record:* a second score, which falls four times more slowly. While the old leader is still heard, a seat whose record is worse than a majority's gets no pre-vote. After a leader's death it is not used, since split votes would then stall writes.
- *Credit:* a group that has been calm may change leaders three times in a row. Over time it still changes at most once in 5 s.
- *Always:* use the record after the leader has fallen silent too, and in choosing whom to fetch from.
- *Word:* a follower gives up on a leader with a bad record once one prompt peer has (*consensus: take a prompt peer's word on a leader that is late by fits*).
- *Depose:* a follower gives up on a leader whose record is eight ticks worse than a majority's.

Nine replicas on the rig, `grid` at 50,000 ops/s, 100 MB, with the fault for a third of the run. Runs took 9 s, but those of the first row 15 and 12. * means that the host took over 3% of the processors.

| changes | failed | a sound replica leads after, s |
| --- | --- | --- |
| none | 35%, 34% | not while the fault lasted |
| *record* and *credit* | 0.15%, 2.5%, 3.4%, 9.5%* | 1.1, 1.3, 1.3, 1.3 |
| and *always* | 1.1%, 1.9%* | 1.4, 1.3 |
| and *word* | 1.4%, 1.6%, 4.6%, **41%** | 1.3, 1.1, 1.6, 1.3 |
| and *depose* | one request, 0.36% | 1.0, 0.9 |
| and *always* and *depose* | 4.9%, 22%* | 1.2, 2.2 |

The first two were not timed apart. In 13 of those 14 runs the first successor was sound, which is the record's doing. In the other a victim stood after 0.6 s, and the credit let a sound replica stand 0.5 s later.
That is the run of 41%: clients' copies had by then begun a storm that outlasted the fault, and the generator ran 2 s late.

**Choice.** *Record* and *credit* (`consensus/stragglers.go`, `neglect.go`). *Depose* is the one to try next. One silence of 125 ms would cost a leader its place, and we did not measure that on machines short of processors.

**Wrong guesses.**

- That the leader's best link decided when it gave way, so that one follower's word would hasten it. It did not.
- That silence has no noise. Peers that nap show none, so those that were awake seemed a tick late. With *word*, a sound group in the simulator changed its leader.
  A silence of one tick no longer counts, and a replica that has been absent has no record. Only the runs with *word* had that correction.

**Still open.** The target is missed. A lossy leader keeps its place for about a second, and requests are refused meanwhile. TCP's own count of retransmissions might tell a replica sooner that all its links are bad.
