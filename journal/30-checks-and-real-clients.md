# One command for every check, and what real clients showed

**The problem.** `go test ./...` must need nothing but Go, yet much of the evidence needs Spin, etcd, PostgreSQL or
minutes of simulation. So `./check` has a named step for each, and `.ci/run` only installs packages and calls it. It
goes on after a failed step, since a second failure is cheaper to learn of now than on the next run.

**Fresh seeds may fail a change that is innocent.** We keep them: the very first fresh set found a restart loop in its
81st seed, just after 3,000 fixed seeds had passed.

**The linter.** A broad set gave 94 findings, and none was a bug. Most were unchecked errors in tests, and `==` on
errors where identity is meant. We turned those rules off rather than scatter exemptions, and fixed the dozen left. The
rule that earns its place is `depguard`: simulated code cannot import `os` or `net`, nor the server the injector.

**Real clients needed no change in Keelhaul.** The one failure, in the Node script, was our misuse of that library; we
knew because the script failed on etcd in the same way. Patroni's primary is killed rather than stopped, since a clean
stop deletes its key and would test no lease. With a TTL of 20 s the standby took over after 17.8 and 18.3 s.

**Wrong guesses.**
- The rolling restart first had to fit in one 45 s run of the load. That took 21 s on six cores, and 51 s on two busy
  ones, with no request failing: the test was asserting on speed. Now a restart counts only if the load outlasts it,
  and the load is run again for those that remain.
- We meant to run the torture on a build with the race detector. It found no race, but the detector's own memory
  (1.2 GiB against a bound of 591 MiB) breaks the promise of bounded memory. We did not add a switch to excuse that;
  the server's own tests run a group in one process, under the detector.
- An alert on `keelhaul_resets_total` would miss the worst resets, because what causes them also restarts the processes
  that count. The rule compares the epoch with its own past instead.

**Not tried.** The unit has not run under a real systemd. It passes `systemd-analyze verify`; its command line was run
as its user; `READY`, `WATCHDOG` and `STOPPING` arrived on a stand-in socket; and every system call that `strace` saw
while a replica joined and took 80 MB is inside its filter. The arm64 program is built, but has not been run.

**Since then.** The torture does run under the race detector now, and then leaves the bound on memory unjudged
([CONTRIBUTING.md](../CONTRIBUTING.md)).
