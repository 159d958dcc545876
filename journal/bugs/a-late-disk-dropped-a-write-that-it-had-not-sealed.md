# A late disk dropped the last copy of a write that it had not sealed

2027-01-09

**How it showed.** [A tester](../results/2027-01-09-attempts-on-late-volumes.md) confirmed a write, cut the power at once, and let the group come back on old files. When the real volumes came, the write was overwritten, in 5 runs of 5.
With 0.2 s before the cut it was set aside. The roll call's epoch announced the loss either way.

**Cause.** A dropped log was set aside only if the seal in the mark showed that it had a confirmed write. A mark gets that seal after the client has its answer.

**Fix.** A log is also set aside if its head ranks above the entry from which the next epoch went on. A roll call's winner covers every head that it sees, so such a disk was not seen.
We first thought that every unsealed tail would have to be set aside, and that each blackout would then raise an alert. But a tail that a roll call has seen and passed over ranks below the winner's.

**Test.** `TestADiskThatARollCallDidNotSeeSetsAsideAWriteThatItHadNotSealed`, mutant `z7`, and `TestABlackoutSetsNoTailAsideThatItsRollCallSaw`. The test on real mounts no longer waits for the seal.
The new rule also guards the stories of mutants `ga` and `wi`, so their patches take it out too.

**Cost.** A roll call passes over a head whose log is damaged, so that tail is set aside though it was seen: `TestKnownBugADamagedTailIsSetAsideAfterAHarmlessBlackout`.
