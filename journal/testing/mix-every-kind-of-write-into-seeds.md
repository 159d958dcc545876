# Mixed seeds send every kind of write

2027-01-10

**Problem.** The simulator's clients only put and got. So no seed had a fault meet a lease, a large deletion, a session, a restore or the replay of a salvage.

**How we knew.** 150 seeds covered 95% of the statements of `consensus`, and 26% of `kv`'s.

**Options.** (1) Add the requests to every seed. All would then tell other stories, cost twice as much, and each mutant would have to be caught afresh. (2) A flag, which every tool that names a seed would have to carry.
(3) A range of seeds, from 10^15 on. For the judges: (a) a second state machine as a model, which needs the outcome of every request, and its own copy of each limit; (b) rules on the answers alone.

**Choice.** The range, and rules on the answers. Each answer says that some keys were there, or were not, through some revisions: a read, a put's reply, a deletion, an event, a backup.
No two may disagree within an epoch, or across one as far as its record vouches. That one rule covers deleted keys, past reads, watches, backups and restores.
Leases are timed by a clock that runs as fast as the fastest replica's, so a clock that drifts raises no false alarm.

Limits are drawn so small that a few keys make several slices. Two classes are for mixed seeds alone, `restores` and `salvages`, and have 30% of them.

**Wrong guesses.** That `kv` would have the first bugs. The one that the seeds found, and the one behind it, were in `consensus`. Three times the judge was wrong: it kept answers from before a forgery,
took a roll call that ends a restore for one that keeps everything, and did not know that an epoch which has lost the rows of large deletions vouches for no key.

## Measured

120 mixed seeds cover 85% of `kv`'s statements, by `go build -cover -coverpkg ./internal/kv`. That was before their clients took locks. A seed costs about twice a plain one, and a group of one a fifth of that.

| judge | mutants |
| --- | --- |
| no lease ends early | `mx1`, `mx2` |
| no deleted key is seen | `mx3`, after a salvage `mx4`, after a restore `mx7` |
| an addition applies once | `mx5` for a session, `mx6` for a producer |
| a count is the length of its list | `mx8` |
| a transaction takes the right branch | `mx9` |
| an epoch owns up to what it loses | `mxa` |
| only the first in a queue holds the lock | `mxb` |

## Found

[An epoch that went on from a salvage served two states](../bugs/a-salvaged-epoch-opened-on-a-savepoint.md), and its trace showed that [a refuted replay could become the base](../bugs/a-refuted-replay-became-the-base.md).

## Not judged

Audit trails and a mirror's pieces are read, but only the agreement of the replicas checks them. Nothing checks the length of a lock's grace, or that a mixed key was deleted by somebody.
The seeds have too few leases for a spell, no reserve, and no full quota.
