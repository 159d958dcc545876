# The simulator is tested with mutants: protocols that are wrong on purpose

2027-01-04

**Problem.** Thousands of passing seeds say little unless wrong code fails them.

**How we knew.** We had a list of 33 plausible but wrong rules from earlier drafts of the design (01 to 33 below), and
added twelve from building it (x1 to xc).

**Options.** A mutant could be a switch in the code, or a patch. Its faults could be random alone, or also scripted.
Many of these rules fail only after four or five faults in order, each within milliseconds of its cue. We did not
measure how long random faults alone would take. With scripted *scenarios*, 600 seeds took 268 s of CPU, against 253 s
without.

**Choice.** Patches, so that the consensus code has no trace of them, and scenarios in one seed of five. All of the
first 45 mutants are caught.

**Wrong guesses.** We expected a leader that reaches a majority, but not a majority of voters, to stall the group (15).
It does not: followers pass entries on and count votes themselves. It takes a leader whose batches reach nobody. Also,
three mutants were first caught for the wrong reason, and one scenario blamed a reset wrongly (see below).

## How it works

    go run ./internal/sim/mutants

Each mutant is a patch in `internal/sim/mutants/patches`. Its header says how it maps onto our design, and which
overlapping defences it has to remove. A patch is a few replacements that must each match exactly once, applied by
`go build -overlay`. `go test` checks that each patch still applies and compiles.

Seeds shift with every change, so none is recorded, and the runner takes the simulator's ordinary seeds in order. A
catch counts only if the seed fails for the reason that the patch names, the real code passes that seed, and the mutant
passes runs without faults (06 cannot, since every run ends with a power cut).

Scenarios (`scenarios.go`, `majority_scenarios.go`) choose their replicas and timing at random. Their best tool is to freeze a replica:
it wakes still as leader, with every vote that it had heard. The checker, which judges each run, also checks the
invariants that consensus rests on (`invariants.go`), and fails a run that makes a repair which no fault explains.

## Seeds until the first catch

From seed 1, and from seed 100,001. Each search took about a minute on 12 cores of a busy machine. A mutant is allowed
4,000 seeds. Those near 500 are caught by about one scenario seed in a hundred.

| mutant | from 1 | from 100,001 | how it failed, from 1 |
| --- | ---: | ---: | --- |
| 01-recover-then-vote | 11 | 40 | a voter goes back on its vote |
| 02-acks-by-roster | 11 | 25 | the log forks |
| 03-votes-by-roster | 14 | 25 | a ballot is won without a confirmed entry |
| 04a-votes-by-flag | 11 | 73 | a ballot is won without a confirmed entry |
| 04b-votes-by-own-roster | 11 | 73 | a ballot is won without a confirmed entry |
| 05-committed-roster | 51 | 40 | no convergence |
| 06-boot-is-new-incarnation | 9 | 1 | an epoch opens without a corrupt majority |
| 07-non-voter-not-durable | 14 | 241 | a ballot is won without a confirmed entry |
| 08-admission-without-swap | 6 | 117 | a living voter is evicted |
| 09-ballot-names-only-seat | 6 | 53 | one ballot, two leaders |
| 10-one-round-of-blanks | 20 | 75 | an epoch opens without a corrupt majority |
| 11-epoch-ranks-first | 12 | 125 | a returning replica ends a serving epoch |
| 12-hash-chain-is-enough | 52 | 6 | a put is applied twice |
| 13-tally-is-trusted | 16 | 15 | a reply that no majority has on disk |
| 14-duplicates-for-a-while | 146 | 12 | a put is applied twice |
| 15-leader-reaches-majority | 6 | 63 | nothing commits |
| 16-torn-tail-is-corruption | 28 | 8 | an epoch opens without a corrupt majority |
| 17-dying-worker-discards-disk | 2 | 15 | an epoch opens without a corrupt majority |
| 18a-holes-always-fetched | 69 | 7 | no convergence |
| 18b-digests-always-fetched | 6 | 15 | the digests stay split |
| 19a-report-proves-rollback | 4 | 45 | false proof of a rollback |
| 19b-proof-never-spent | 65 | 34 | no convergence |
| 20-reset-above-plausible | 11 | 27 | the index jumps to the horizon |
| 21-reset-without-grace | 115 | 27 | a reset loses what could be had |
| 22-chunks-from-anywhere | 20 | 15 | a state that never existed |
| 23-leases-by-median | a test | a test | a lease ends early |
| 24-roots-mean-bytes | 209 | 64 | a value that nobody wrote |
| 25-what-parses-applies | a test | a test | the transaction is applied, not refused |
| 26-gone-head-is-skipped | 98 | 78 | a voter goes back on its vote |
| 27-anyone-may-ask-for-era | 77 | 53 | an epoch opens without a corrupt majority |
| 28-beyond-mark-is-torn | 2 | 41 | a voter goes back on its vote |
| 29-hash-before-body | 2 | 40 | an epoch opens without a corrupt majority |
| 30-loading-is-lacking | 2 | 15 | an epoch opens without a corrupt majority |
| 31-only-candidates-look | 6 | 15 | the digests stay split |
| 32-trimmed-proves-rollback | 9 | 31 | false proof of a rollback |
| 33a-mark-before-records | 103 | 53 | an epoch opens without a corrupt majority |
| 33b-trim-before-mark | 486 | 483 | an epoch opens without a corrupt majority |
| x1-any-founder | 14 | 25 | a returning replica ends a serving epoch |
| x2-no-read-barrier | 9 | 1 | a stale read |
| x3-seal-in-any-ballot | 18 | 25 | a ballot is won without a confirmed entry |
| x4-no-listening | 2 | 63 | a ballot is won without a confirmed entry |
| x5-roots-not-chained | 6 | 40 | a value that nobody wrote |
| x6-stale-shelf-report | 100 | 95 | a checkpoint is lost with no fault |
| x7-anchor-unvouched | 16 | 66 | a sound consensus node restarts |
| x8-counts-before-written | 34 | 389 | a voter goes back on its vote |
| x9-old-ballot-commits | 2 | 63 | a ballot is won without a confirmed entry |
| xa-no-horizon | 63 | 16 | the index overflows |
| xb-leader-not-admitted | 80 | 8 | no convergence |
| xc-no-copy-of-promise | 349 | 103 | a voter goes back on its vote |

The simulator has no leases or transactions, so 23 and 25 are left to the state machine's tests.

## What it found

- **A real bug, with no fault but pauses.** Replicas trimmed their logs to a base that an uncommitted entry named. That
  entry lost to a new ballot's first entry with an older base, and was dropped. Nothing vouched for the anchor any more,
  and a majority restarted for ever. The old rule is x7.
- **A blind spot.** A store must be ten seconds old before a load reuses its chunks, and no burst of random faults lasts
  that long. Mutant 22 survived until a scenario waited.
- **Tests that had quietly stopped testing.** Twice a sound change to the protocol made a scenario harmless, and the
  scenario went on passing. One change let the consensus node notice forged stores by itself, and the other made
  replicas with no mark listen for longer. Only the six mutants that began to survive showed it.

## Mistakes in the mutants and scenarios

- Mutants 29 and 30 also broke runs without faults, and x3 confirmed a freshly loaded checkpoint. All three were
  rewritten, and the runner now refuses the first kind.
- One scenario blamed a reset for losing a write that its survivors had applied but, after a full disk, not yet stored.
  It now waits until they have stored it.

**Since then.** Bugs that were found later have become mutants too, such as [three that needed a heavy
load](run-some-seeds-under-heavy-load.md). The table has only the first 45.

## When a boot began to cost the vote (2027-01-05)

[That one rule](../protocol/a-vote-does-not-outlive-a-boot.md) let eleven mutants survive 500 seeds, and made two more
fail without any fault. Most of their scenarios rebooted a machine where they meant to restart a process, and no longer
reached their situation. Those scenarios now restart the process, or leave the choice to the seed. Mutants 04b, 05 and
07 were adapted to the roll call. Mutant 28, which cut the log at an old mark, had become harmless, and its file says
why. It now believes the mark on disk over the newer copy in memory. Mutants x4-no-listening, x8 and xc went with the
code that they patched.

Fourteen are new: b1 to b9 for boots and roll calls, and r1 to r5 for how long a reset and its leader wait. Ordinary
seeds catch each of them. The roll calls of b6 and b7 need some twenty steps in order, among five or nine replicas.
Their scenario also forges the statuses that one replica hears, so that it starts a roll call while the old leader still
has its voters.

The new scenario for a disk that hangs found a bug. The reset decision counted that replica as absent, but catching up
still waited for it to refuse each missing record. So no reset came if anything had been lost for good. One rule,
`working`, now serves both.

## Each wrong rule of the model has a mutant (2027-01-08)

`spec/runs.txt` names the mutant beside each wrong rule, and a test fails if one has none. Nine had none: n1 to n7, mb13 and mb14. Four of those needed a new test.
No command can ask for two votes at once, so that rule shares mb1 with the swap.

No seed of 4,000 caught xb any more. Only a voter stands for an election, so a leader without a vote must have stood for a reset or a roll call, and then have been elected by voters
who came back just in time. A story now does that. We did not find which change took it out of the seeds' reach.
