# A leader on a thin link stayed if few replicas wrote

2027-01-09

**How it showed.** [An earlier fix](a-leader-on-a-thin-link-kept-the-lead.md) left it open, as an expected failure. Writes through one follower failed for as long as the link into the leader was too thin, and all said `serving`.

**Cause.** Neglect took batches from a majority of all seats, since the thin link could as well be a writer's own.

**Fix.** It now takes most of the followers that write. Such a seat counts if a batch of its, which could have gone into the next entry, has waited for half a second. A majority of the replicas must see that for 5 s.
The seats that were passed over stand last, in case the thin link is theirs.

On three real processes, on one machine, one follower got 40 puts of 60 KB a second, and the link into the leader carried 10 Mbit/s. Half of them failed throughout. Now 10 of the first 227 failed, and none of the next 1,148 (one run of each).

**Wrong guesses.** We expected a thin link out of the writer to delay its batches to all alike. But it sends them again to the leader alone, so every leader seemed to neglect it, and the lead moved again and again.
A seat now costs one leader its place, and no more until its batches have been in time for an hour. That was at first a few seconds, until an independent tester of the core changed the leader three times by six bursts. The first build also waited a whole second, and did nothing on real processes: a replica has few batches on their way, and refuses the rest.

**Test.** `TestLeaderOnAThinLinkGivesWayIfOnlyAMinorityWrites`, `TestWriterWhoseBurstsAreLateAtEveryLeaderDeposesOnlyOne`, and the mutant `vd`.

**Cost.** A lone writer with a thin link of its own can cause one needless election. A leader still stays if as many other followers' batches are ordered in time, or if none waits half a second.
