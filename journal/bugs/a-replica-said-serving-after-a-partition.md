# A replica said `serving` as a partition healed

2027-01-06

**How it showed.** In the check of the promises, a replica that had been cut off for seconds said `serving` while its copy was that old. Its answers
were right.

**Cause.** The node serves from up to 1,024 entries behind, which at a low rate is many seconds. The
[fix for pauses](a-replica-said-serving-after-a-pause.md) did not notice a partition.

**Fix.** To be isolated counts as a pause. And whatever the reason why a replica did not serve, it says so again only when it has a seal on what the others
had half a second ago. To have applied that is not enough, since `/status` shows the last seal, which during a replay is from before the partition. On one machine it was stale and `serving` after 6 partitions of 6 before, and after none since.

**Test.** `TestReplicaThatWasCutOffSaysServingOnlyOnceItIsCurrent` and `TestViewSaysHowFarTheOthersHaveApplied`.

**Cost.** After a partition a replica says `catching-up` about 0.3 s longer. It serves requests as before.
