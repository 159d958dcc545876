# A roll call waited for one replica's whole refill

2027-01-06

**How it showed.** A review of the earlier fixes cut the power just after the leader alone had stored an entry, and brought the
leader back with its mark but no data, on a slow link. The other eight served after 145 s, in a needless epoch.

**Cause.** A roll call passes over a higher head only if its replica is lacking. That replica did not say so while it was still
fetching a checkpoint, though everybody had long refused the one record that mattered.

**Fix.** A replica is lacking as soon as all have refused a record between its head and that head's base, unless it knows of a better log.

**Test.** `TestRollCallDoesNotWaitForARefillThatCannotReachItsHead` in `internal/lab/sim`.
