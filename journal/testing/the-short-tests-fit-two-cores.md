# The short tests fit two cores

2027-01-08

**Problem.** The README promised tests of about five minutes on two cores, which is 600 s of CPU. From a fresh clone the parts below added up to 1,470.

**How we knew.** We took the CPU time of each package, of each story in a process of its own, and of a build with an empty cache. Each was taken once, on a crowded machine.

| | seconds of CPU |
| --- | ---: |
| the simulator's 358 tests, with one seed and one variant | 483 |
| all other tests | 439 |
| compiling, vetting and linking | 359 |
| compiling 495 packages again, with [the profile](../speed/a-profile-guides-the-compiler.md), for the tests of `cmd/keelhaul` | 186 |

**Options.** (1) Skip the longest tests. Of the simulator's, the 230 that take under a second cost 76 s together. (2) Collect garbage less often: `GOGC=400` saved a tenth of a few stories' time, so
we left it. (3) Put `-pgo=off` in the command, which saves the last row. (4) Rename the profile, which saves the same, but a plain `go build` would then make a slower program.

**Choice.** (1) and (3). With an empty cache the command took 369 s on two cores, and 634 s of CPU. With (1) alone it took 611 s and 1,049 s, so the profile cost more in that run than the table says.
No test that docs/PROMISES.md names was taken out. The race detector's step also uses `-short`,
so `slow.Test` skips nothing under it, and the step `test` runs everything.

**Wrong guesses.** That the tests were the whole cost: the build is over half of what remains. And that `go test -v` shows which tests are slow. It leaves out the time of parallel subtests,
and so hid one of 33 s.
