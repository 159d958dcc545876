# A lock's guard kills late

2027-01-07

**How it showed.** An independent tester of locks paused `keelhaul lock --ttl 3s` while its command ignored SIGTERM. With 16 busy threads on two cores, the command worked beside the next holder for 340 to 460 ms, in 3 of 3 runs.
With 3,000 idle processes it did so in some runs. Both are older than [the fix for hidden steps](a-lock-did-not-stop-a-step-that-proc-hid.md). The same tester saw an overlap with a deep chain of steps under `hidepid`.

**Cause.** Another can take the lock a twentieth of the TTL after the guard's deadline, here 150 ms. The guard reads all of `/proc` before each round of signals, so SIGKILL comes up to two such looks after the deadline.
A look takes longer with each process on the machine, and when the guard has to wait for a processor. A hidden step is found only once its parent has ended, so each level of a chain takes a further round, of 20 ms or more.

**Fix.** None yet. The tester tried to start the kill earlier by twice the slowest round. With 3,000 processes the command still overlapped in 3 of 3 runs, so we left the code as it was. To kill the steps that are known already, before
looking again, has not been tried. No margin is enough for a guard that does not run at all. Raise `--ttl`, or fence by `$KEELHAUL_LOCK_TOKEN`.

**Test.** `TestKnownBugAGuardKillsLate`, in `internal/cli`, is an expected failure. It stops real processes, and plays a look that is slow and one that finds a level at a time.
