# A refilled reserve outranked its own reserve

2027-01-10

**How it showed.** An independent tester let a reserve take over, wiped it, and filled it again from its own mirror. It opened 60 days ahead of the clock, and warned of a wrong clock.
Its own reserve, filled from the same mirror, then opened at index 3,873,078,200,000, below the 3,876,021,600,001 that the first had given. So tokens fell, and Keelhaul's clients would have refused the new site.
In the same run, an audit trail said that a blackout on 10 January had come at some time before 9 February.

**Cause.** A reserve opened 30 days above any backup's stamp, though a backup of a reserve has that lead already. The trail took an epoch's era for the time of day.

**Fix.** A backup's summary says how many sites came before its own. A reserve adds 30 days for each site since that one, and so none for its own. The trail takes the lead off.

**Test.** `TestSitesKeepTheirOrderWhicheverBackupFillsThem` and `TestReservesTrailHasTheTrueTimeOfABlackout` in `internal/kv`.

**Cost.** The summary has one more field, which only a reserve sets.
