# A restore paid a round for each cut

2027-01-10

**How it showed.** A tester of the operator's tools restored 500 keys into replicas 10 ms apart. From a backup that took 0.5 s. From a mirror, 15 minutes after its base, it took 30.5 s and 1,811 entries of the log, and the group refuses all else meanwhile.
A quiet mirror's next base is due after 18 hours, which works out at 36 minutes.

**Cause.** A mirror gives a page for each cut, and most are empty once the pairs that later ones replace are left out. Each page was a step of its own, even an empty one, to keep the restore alive.

**Fix.** Pages are joined until they make half a step. An empty step is sent only when a second has passed.

**Test.** `TestARestoreOfManySmallPagesTakesFewStepsAndNoLongPause`. `TestFinalPairsRestoreWhatAllDoAndNeedNoMoreQuota` relied on a step for each small page to have the quota checked, and now makes one for each pair.
