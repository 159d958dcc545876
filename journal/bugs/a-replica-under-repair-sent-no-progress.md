# A replica under repair sent a quiet watch no progress

2027-01-06

**How it showed.** In the check of the promises, a watch on a replica that forwarded its requests got at most 2 notices
of progress in 43 s, where 8 were due.

**Cause.** Such a replica has no feed, so the barrier that precedes a report puts every watcher behind. A watcher that
was behind was passed over until the next report, when the same happened.

**Fix.** The report stays owed, and is sent when the watcher has caught up.

**Test.** `TestProgressComesWithoutAFeed`.
