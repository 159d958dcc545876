# A replica whose data never came held up a reset

2027-01-06

**How it showed.** A review of the earlier fixes let a leader's heartbeats through, but nothing else, so that it alone had its last entry. Then it
wiped a majority, or booted every machine. Nothing committed again, and `give_up_after` did not help.

**Cause.** A reset and a roll call go on from the best log. The others waited for that log for as long as its holder was present, and
presence rests on heartbeats alone.

**Fix.** A replica ignores the heartbeats of a peer that has left a fetch unanswered for 10 s, until the peer answers. The peer is then absent, and the rules for
the absent apply. A peer that knows of a seal beyond the replica's log is never ignored, since it may have the last copy of a confirmed write.

A roll call therefore ends in doubt, which names the peer, and which `give_up_after` or `old_disks` can end. By default it still waits, and it must.
Say that the leader and two more of five confirm the entry, the power fails before the leader has stored the seal, and the two come back on older disks. Only
a minority is damaged, and all five hold the same bytes as if the entry had never left the leader.

**Test.** `TestLeaderWhoseDataNeverArrivesCountsAsAbsent` and `TestReplicaWhoseDataNeverArrivesIsWaitedForIfItMayHaveTheLastCopy` in `internal/lab/sim`. The wait that
remains is `TestKnownBugARollCallWaitsForAPossibleHolderWhoseDataNeverArrives`.

**Cost.** If a majority is wiped, and the survivor with the longest log answers no fetch for over 20 s, the new epoch lacks the entries beyond that survivor's last seal.
They may include a write that only the wiped had seen sealed. The epoch announces that, and the survivor sets them aside.
