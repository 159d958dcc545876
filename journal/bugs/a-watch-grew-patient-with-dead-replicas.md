# A watch grew patient with dead replicas

2027-01-06

**How it showed.** An independent tester of the clients paused four of nine replicas under 500 clients that only watched. The majority confirmed a write at once,
and the unluckiest watchers heard of it after 33 s.

**Cause.** A watch doubles its patience at each break, so that no link is too slow for good. It did so after a wholly silent replica too. Four of those in a row cost 3, 6, 12 and 12 s.

**Fix.** The first breaks on which nothing arrived, as many as a minority has replicas, leave the patience alone. So four silent replicas cost 12 s.

**Test.** `TestAWatchAlonePassesASilentMinorityWithoutGrowingPatient`.

**Cost.** On a link so slow that no byte arrives for 3 s, a watch of nine replicas opens 12 s later than before.
