# A record that was covered or damaged gave hidden files up

2027-01-09

**How it showed.** A tester mounted an older copy of a group's whole directory, keys included, over three running replicas. All booted on it at once, and 14 confirmed writes were lost, with notice. The release before lost none.
And two replicas that served from hidden files lost 55 writes when their records were overwritten with random bytes.

**Cause.** A running replica asked its record whether the new volume was its own, and took "nothing against it" for an operator's order. A damaged record has nothing against any volume.
Nor has a record against the volume that it lies on, since that cannot go missing without it.

**Fix.** The process knows its files, and writes that in the record again whenever it says anything else. Only a record that is deleted is an order. If the record's own volume has changed, the record names the one from before.

**Test.** `TestACopyThatCoversTheRecordsTooCostsNoWrite` and `TestADamagedRecordGivesNoHiddenFilesUp` in `internal/server`.
