# A retired producer escaped the guard of counters

2027-01-10

**How it showed.** A tester of the operator's tools had a producer begin after a backup, add to a counter, and retire, as a batch job would. `restore --prefix` and `revert` then put the counter back without `--not-counters`, and its readings were gone.

**Cause.** The commands compared the producers then with those now, and one that came and went is in neither list.

**Fix.** The group keeps the index at which a producer was last retired, in a row of its own, and gives it with the list. The commands refuse if that is after the backup or the cut.

**Test.** `TestACounterDoesNotGoBackAfterItsProducerHasComeAndGone`.

**Cost.** The row is part of format 8. A retirement from before the upgrade is not known.

**Since then.** A tester of that fix restored a later backup into a new group, which then knew of no retirement, and let an earlier backup put a counter back from 60 to 50.
No backup has that row, and older ones never will. So the commands also refuse if the group's epochs show a restore of a later backup: `TestACounterDoesNotGoBackInAGroupThatWasRestoredFromALaterBackup`.
Such a group now needs `--not-counters` for numbers from before that backup, even if it never had a producer.

The next tester showed that the row was also compared with an index of another group's. Any retirement now counts against another group's backup: `TestACounterDoesNotGoBackToAnotherGroupsBackupAfterARetirement`.
A retirement takes no index, so one that was the first write after a backup escaped too. One at the backup's own index now counts, even if it came just before.
A retirement from before format 8 left no row, and is open. To refuse every earlier backup that has a number would stop plain restores of setpoints in groups that never had a producer.
