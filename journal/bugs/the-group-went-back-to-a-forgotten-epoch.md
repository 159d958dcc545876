# The group went back to an epoch that it had forgotten

2027-01-06

**How it showed.** A review of the earlier fixes wiped a majority whose clocks were behind, while the rest were away. The majority opened a
lower epoch and confirmed writes. When the others returned, the group went back to their history and their epoch, and nothing announced the loss.

**Cause.** The old log outranked the new one, so the majority fetched it. They had marks, so they counted as undamaged, and
passed a roll call on a history that they had never held. Their seals raised no alarm, since a seal of a lower epoch usually
belongs to a loss that has been announced. A reset would not have been enough either: its record vouched for every index below the old log's last seal,
and the lost writes had lower ones.

**Fix.** A replica becomes blank when it takes a log whose last lossy reset neither went on from its own history nor named it. A
late minority is admitted as before. A majority counts as corrupt, so an epoch opens above both. Such a replica confirms nothing until a leader names it, so
it shows no watcher that log, and its mark keeps its seal. A reset that sees a seal of an epoch which its log may not know vouches for no index.

**Test.** `TestGroupDoesNotGoBackToAHigherEpochThatItHadForgotten` in `internal/lab/sim`.

**Cost.** A survivor that returns after a lossy epoch counts as damaged until it is admitted, and answers only from then on. If another reset falls
in that time, it may open sooner than it had to, and its record vouches for nothing. An independent tester of this fix showed that it can also cause a reset: after a
power cut, one such survivor and one wiped disk are a majority of three. Only a clock could tell that survivor from one with the later history, and the silent loss was
worse. `TestKnownBugAReplicaThatMissedALossyEpochCountsAsDamaged` shows it.
