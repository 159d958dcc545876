# An entry names its rules, and a link names their fingerprint

2027-01-10

**Problem.** Two builds of format 7 connected, and then applied a large deletion differently. The number of the wire format was all that a link compared, and it was raised by hand.
Worse, counted work is state: it decides refusals, debts and where a slice ends. So work on speed could change the format with nobody noticing.

**How we knew.** A reviewer changed six constants that decide outcomes, one at a time, and every golden test passed each time. The golden disk had a few rounds of 14 small writes, which reach 36% of `kv`.

**Options.** A hash of the source in the link's name would part builds for a changed comment, and say nothing of whether a stored log still replays. A log that the test generates from a seed
changes whenever its generator or a helper does, and then nobody can tell that from a change of applying. Bytes in a file have neither fault, and cost 650 KB for each of the rules.

**Choice.** An entry has one number, `Rules`, in place of the flag that had been given two meanings. Format 7's flag is still how rules 7 are written, so stored hashes and signatures stay valid.
Each of the rules has a recorded log. Those of rules 0 and 7 were recorded by `b4ced4d7`, with the same recorder. A hash of the current log's results, and of the default limits, is in the link's name.
The next change of applying takes rules 9 and a new log, and leaves the formats at 8. Each of the six constants now fails the replay, and so does undoing any of the five changes that rules 8 make.

**Wrong guesses.** That a log of every kind of request would reach the rules' own changes. The first one missed two of the five, which we found by undoing each. It also never filled the list of cohorts, and kept no large response.
Do the same for each later change: undo it, and see the replay fail.

## What stays

- The meta's flags `format5` and `format7`. They are in the roots of earlier logs, where a claim sets them in the middle of a ballot, so no field of an entry can stand in for them.
- `onlyLeasesEnd`, which keeps the charges of rules 0 as they were.

## Rules that a program does not know

Such an entry is unsound, so it is never stored or applied. Only a program that was put back can meet one, on its own disk. It must not take that for damage and repair it, so it looks at the last entry in its mark first,
and stays `outdated`. Without a mark it cannot tell, and then drops those entries and fetches the group's.

## The upgrade

With real programs, on four shared cores:

| from `b4ced4d7` | result |
| --- | --- |
| nine replicas with 50 MB, restarted one at a time under writes | The first four were `isolated`. The fifth stalled writes for 2.2 s. None of 1,501 confirmed writes was lost, and no epoch opened. One run. |
| three that were [stuck in a lease's end](../bugs/the-end-of-a-large-lease-stopped-for-good.md), all restarted | They served after 3.3 s, and took a put of 1 MB to an unswept key 0.3 s later. One run. |

`test/upgrade` opens that program's disks and backups, and groups that it left between the slices of a deletion and of a lease's end.

**Cost.** An entry is up to three bytes longer. An upgrade from format 7 has one stall, as any change of format has.

## Not done

The log is applied to the state machine alone. What the replica adds, such as the chain of roots, is covered only by the golden disks. No reserve is in it.
Nothing but the test's list of fingerprints, and review, keeps a recorded log from being replaced.
