# A lock killed a command with many threads late

2027-01-07

**How it showed.** An independent tester of [the fix for hidden steps](a-lock-did-not-stop-a-step-that-proc-hid.md) paused `keelhaul lock` while its command ran 2,000 threads and ignored SIGTERM. In 6 of 6 runs on two cores the command
worked beside the next holder, for up to 0.8 s. Before that fix it did in none.

**Cause.** In each round the guard read the `children` of every thread of every step, so SIGKILL came late.

**Fix.** It asks only its own threads. The tester's runs with threads then had no overlap. With 3,000 processes, a second tester had 3 overlaps in 32 runs, against 5 in 32 before either fix.

**Test.** `TestGuardAsksOnlyItsOwnThreadsForChildren`, in `internal/cli`, with a stand-in for `/proc`. [Other causes of a late kill](a-locks-guard-kills-late.md) remain.

**Cost.** A hidden child of a visible step is found only once its parent has ended.
