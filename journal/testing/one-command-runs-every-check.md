# One command runs every check, with fresh seeds and real clients

2027-01-04

**Problem.** `go test ./...` must need nothing but Go, yet much of the evidence needs Spin, etcd, PostgreSQL or minutes
of simulation.

**How we knew.** Not recorded.

**Options.** Alternatives are recorded for two steps. Seeds can be fixed or fresh, and fresh seeds may fail an innocent
change. But the very first fresh set found a restart loop in its 81st seed, just after 3,000 fixed seeds had passed. For
the linter, a broad set of rules gave 94 findings, and none was a bug.

**Choice.** `./check` has a named step for each kind of evidence, and `.ci/run` only installs packages and calls it. It
goes on after a failed step, since a second failure is cheaper to learn of now than on the next run. We keep the fresh
seeds, and turned the noisy rules of the linter off.

**Wrong guesses.** Three, told below: that a rolling restart would fit in one run of the load, that the torture could
run unchanged under the race detector, and that a counter of resets would do for an alert.

## The linter

Most findings were unchecked errors in tests, and `==` on errors where identity is meant. We turned those rules off
rather than scatter exemptions, and fixed the dozen findings that were left. The most useful rule is `depguard`:
simulated code cannot import `os` or `net`, and the server cannot import the injector.

## Real clients needed no change in Keelhaul

The one failure, in the Node script, was our misuse of that library. We knew because the script failed on etcd in the
same way. Patroni's primary is killed rather than stopped, since a clean stop deletes its key and would test no lease.
With a TTL of 20 s the standby took over after 17.8 and 18.3 s.

## The wrong guesses

- The rolling restart first had to fit in one 45 s run of the load. It took 21 s on six cores, and 51 s on two busy
  cores, with no request failing, so the test was asserting on speed. Now a restart counts only if the load outlasts it,
  and the load is run again for the restarts that remain.
- We meant to run the torture on a build with the race detector. It found no race, but the detector's own memory
  (1.2 GiB against a bound of 591 MiB) breaks the promise of bounded memory. We did not add a switch to excuse that. The
  server's own tests run a group in one process, under the detector.
- An alert on `keelhaul_resets_total` would miss the worst resets, because what causes them also restarts the processes
  that count. The alert rule compares the epoch with its own past instead.

## Not tried

The systemd unit has not run under a real systemd. It passes `systemd-analyze verify`, and its command line was run as
its user. `READY`, `WATCHDOG` and `STOPPING` arrived on a stand-in socket. Every system call that `strace` saw, while a
replica joined and took 80 MB, is inside the unit's filter. The arm64 program is built, but has not been run.

**Since then.** The torture does run under the race detector now, and then leaves the bound on memory unjudged
([CONTRIBUTING.md](../../CONTRIBUTING.md)).

**Since then.** On a host that withheld two thirds of its processor time, two tests of crowds timed out. We first ran the packages in turns, and took that back: it
eased the load on tests that had failed, and did not cure them.
The crowd of wide requests failed even so, and showed a fault in the system: an entry could build 64 MiB of replies, which there took longer than a request may wait, and the retries kept
that up. An entry's share is now 16 MiB. With six copies of the test at once, the new share took 15 to 17 s, and the old one 32 s, 37 s and over 45.
