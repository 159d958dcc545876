# The gate draws no random seeds and no new inputs

2027-01-08

**Problem.** CI drew 100 random seeds for each core, and gave each of 29 fuzzers 160 s of new inputs. So a commit that had
passed for its author could be refused, for a bug that was months old and that the author could not have seen.

**How we knew.** Two of five submissions were refused for such a seed. Both failures were real. At the recorded rate of one
failing seed in 45,000, the 3,200 seeds of one run refuse 7% of commits.

**Options.** (1) Only fixed seeds: repeatable, but the code is then fitted to 3,000 runs, and no new ones are ever met unless
somebody remembers to. (2) Seeds from the commit's hash: a change of one word in a document draws other seeds, and so does a
rebase, so the author cannot run what CI will. (3) Seeds from a hash of the simulated code: the sources, without tests, of the
packages of this module that the simulator imports. For the fuzzers: (a) only the inputs written in their tests, a few each; (b) each
input that reached new code as a file in `testdata/fuzz`, which is thousands of files, and slows every `go test`; (c) those inputs in
one archive.

**Choice.** (3) with a fixed count of 3,200, which is what 32 cores drew, and (c). Each change to the simulated code still meets
3,200 seeds that nobody has run, but its author meets them first. `./check explore` keeps the random seeds and the fuzzing, with
the old amounts, and is run before a submission. The three suites that go by real clocks now run alone, one after another.

`go test -short ./...` is the README's command, and a step of the gate. It took 27 minutes of CPU, of which the simulator's stories
were about 17. With one seed for each story they took 6.5. So with `-short` a story is also told in only one of its variants. The
step `test` tells all of them, three times, as before.

**Wrong guesses.** That the stories are slow because they format a trace which is then thrown away. A profile showed 80% of the
time in the replicas' own code, and the trace nowhere among the first 70 functions. And that a fuzzer could replay a folder by
`-fuzztime Nx`: it draws new inputs if N is too large, and skips saved ones if N is too small, so the replay copies the inputs into
a scratch `testdata/fuzz` instead.

What is still left to chance: the order in which goroutines run, and a few tests that draw their own workload, such as
`TestEveryAddAppliesOnceThroughAnyFault`.
