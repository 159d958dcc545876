# One forged ballot undid a sealed write

2027-01-09

**How it showed.** A review of the admitted limits found that two expected failures did not match their excuses. In the first, one replica of nine booted on an old log that went on in a higher ballot,
with valid signatures. Eight sound replicas gave up a sealed write for it. In the second, a ballot beyond the horizon had caused a reset, and an absent replica brought it back once the horizon had passed it.
All writes of the epoch between were given up. Both losses were announced.

**Cause.** A replica took any log that outranked its own. Its seal was compared with that log only afterwards.

**Fix.** `consensus/logsealed.go` has four rules.

1. A replica refuses a log of a higher ballot, and of no later epoch, that is known to lack the entry of its latest seal. It promises the ballot, so the next election outranks that log.
2. While its own log would win an election, it also refuses another epoch, and a log that it cannot follow back to that entry, unless the ballot's leader is heard.
3. A replica whose own log a seal refutes says so. It counts as damaged, and a roll call need not cover its head.
4. If that log has no write since the fork, it reaches only as far as the fork. So if a majority has taken it, the reset goes on from a replica that holds the sealed entry.

**Wrong guesses.** Rule 4 first held for a seal of a later epoch too. A majority that had forgotten an epoch then lost its own writes, under a record that vouched for them.
`TestGroupDoesNotGoBackToAHigherEpochThatItHadForgotten` caught that. We also meant rule 2 to hold after a blackout, by a majority of disks. But then one old disk of three, beside one replica that had missed a reset, would undo that reset's epoch.

**Test.** `sealed_test.go` in `internal/lab/sim`, and the mutants `v1` to `v3`. `TestOneForgedLogUndoesNoWrite` replaces a test that demanded the loss. [What is left](../impossible/a-forged-log-that-could-be-true.md) has no fix.

**Cost.** A flag in each status. Replicas that hear of a forged epoch set their histories aside, even though they refuse it.
The seeds no longer caught the mutant `x1-any-founder`, most likely since rule 1 keeps a higher ballot from ending its epoch once that has a seal. It now names `TestIncarnationsYoungerThanAResetsBallotDoNotFoundIt`.
