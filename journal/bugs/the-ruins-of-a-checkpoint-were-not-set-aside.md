# The ruins of a checkpoint were not set aside

2027-01-09

**How it showed.** We read a trace of the simulator while mending [the savepoint's bug](a-reset-ignored-the-savepoint.md). A reset preferred a whole older state to a damaged newer checkpoint.
The holder's history then named the older checkpoint, so the cleaner was free to take what was left of the newer.

**Cause.** Before the reset, the holder had put its log on the older checkpoint, which it fetched from its peers. Nothing named the damaged one any more. The test only counted the histories.

**Fix.** An anchor that is found damaged at a start, or that counts as lost later, is kept like a checkpoint without a log, until the replica has caught up. If a lossy epoch has passed it over by then, it is set aside,
even if the mark still names it as the last that was saved.

**Test.** `TestRuinsThatAResetPassesOverAreSetAside`. `TestSalvagePrefersAWholeOlderStateToRuins` now counts only the histories that have a log.
