# A silent favourite was tried out of turn

2027-01-07

**How it showed.** CI's `TestAWatchAlonePassesASilentMinorityAfterAnOutage` failed: a watch went on after 27.3 s, where 27 are allowed. Run alone it failed 6 times in 600, with up to 28.8 s.

**Cause.** Once a majority has failed, each further failure gives a short rest to every replica that has no connection. The client's favourite may have one only because it was sent a probe, and so was the only
replica that did not rest. It became home again though it was silent, and the watch waited for five silent replicas where there were four.

**Fix.** A replica whose probe has had no answer rests like the others. The test and its limit are as they were.

**Test.** `TestASilentFavouriteIsNotTriedOutOfTurnInAnOutage`, in `client`. The first test then took at most 26.5 s in 2,000 runs.
