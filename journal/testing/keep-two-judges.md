# Keep two judges of real groups, and move the third one's checks into the witness

2027-01-05

**Problem.** Three programs recorded real groups and judged the record: `torture`, `test/witness` and `test/audit`. Each change
to a promise had to be made three times, and no single run checked everything.

**How we knew.** Together they had about 6,100 lines. Only `test/audit` judged TLS, rights, restores and `give_up_after`, and
it had no scenarios of its own: the scripts of its runs were never in the repository.

**Options.** Keep all three. Keep only `torture`, which is built from the server's own packages, and so can share its mistakes.
Or keep `torture` and one outside judge. `test/audit` (1,300 lines of Go) judges single keys. `test/witness` (2,000 lines)
also judges ranges and transactions, and brings its own faults.

**Choice.** Keep `torture` and `test/witness`. The witness gained 12 checks, 7 scenarios and 38 doctored records, and eight of its checks
became stricter. `test/audit` was deleted after [a second reader](#a-second-reader) had checked the table below and closed the gaps in it.

**Wrong guesses.** That only those four features had to move. Compared line by line, `test/audit` was also stricter on late leases,
on recovery, on which epoch may announce a loss, and in several smaller ways. And that the witness's `epochs` check would understand a restore: see [the runs](#the-runs).

## The checks

"New" and "stricter" refer to this change. Their doctored records are in `test/witness/tls_test.go`, and that of `agreement` in `judge_test.go`.

| `test/audit` checks that | check in `test/witness` | what changed |
| --- | --- | --- |
| `empty`: a read and a write were answered | `activity` | new |
| `linearizable`: each key, within an epoch | `porcupine`; `replies` and `stamps` for guards, ranges and many keys | stricter: keys begin missing in the first epoch |
| the same for keys that rest for minutes | `announced`, `genuine` | new: clients read old write-once keys all through the run |
| `invented`: a value that is read was written before | `genuine`; `causes` | new; `causes` sees only what a watch saw |
| `refusal`: a refused or failed write is never read | `genuine`; `causes`, `faithful` | the same |
| `stamps`: none is missing or falls, and a write's is higher | `stamps` | stricter: an index of 0 fails even in the first reply |
| `stamps`: no two writes share an index | `causes` | |
| `announced`: a loss is announced by the epoch that shows it, or an earlier one | `announced`; `durable`, `epochs` | new; `durable` accepts any later epoch. Records of epochs are now also read during the run |
| `restore`: keys are as at the backup's index | `restores` | new; it also compares versions and leases, and fails if the restore was incomplete |
| `rights`: a limited and a revoked client, by get, put and nested transaction | `rights` | new |
| `once`: an addition applies exactly once | `counters`; `replies`, `causes` | new, and needs no watch |
| `watch`: in order, in one epoch, with the right previous values | `watches` | |
| `watch`: an event for each acknowledged write | `replies`, `watches`, `watch-ends` | |
| `lease`: never ends before the TTL that was asked for | `lease-keeps`, `lease-times` | new: the witness believed the TTL in the reply |
| `lease`: ends within 3 s of service after its TTL | `lease-times` | new; `lease-ends` excuses 1.5 s more for each outage |
| `lock`: two clients never believe at once that they hold it; tokens rise | `holds`; `locks` | new; `locks` judges only the queue and the tokens |
| `agree`: one hash for a revision, one digest for a position | `agreement` | stricter: whole digests, ten times a second, where it had 12 characters five times a second |
| `memory`: by the replicas' metrics, or `--memory` | `resident`; `bounds` | new; `bounds` needs notes from the machines |
| `silent`: named replicas answer nothing; if all are named, nobody is answered | `silence` | stricter: clients that choose their own replica count too |
| `converge`: 30 s to the last moment at which anybody is not serving, and one hash from all; the last fault must heal | `converges` | new; `healing` forgives a second outside `serving` |
| `epochs`: none before the first fault; at most so many for a fault | `resets` | |
| `epochs`: at least so many | `resets`, with `min_epochs` | stricter |
| `stall`: the longest gap between writes | `stalls` | stricter: a gap is followed into the next fault |
| `churn`: changes of the leader that a majority names | `churn` | stricter: it takes the higher of this count and its own |
| `state`: some replica reports, say, `doubt` | `states` | new |
| by hand: given-up writes can be exported | `exports` | new |

## The scenarios

These are the faults of `test/audit`'s runs, as [the first audit](../results/2027-01-04-first-audit.md) tells them. New scenarios are in bold.

| in the audit's runs | in `test/witness` |
| --- | --- |
| TLS, rights and a revoked client, all through a run | **`TLS=1`**, with any scenario |
| doubt, with and without `give_up_after`; export | **`doubt_waits`**, **`give_up`** |
| a backup under load with four killed, and its restore | **`backup_and_restore`** |
| partitions: 4 against 5, three ways, one-way, a ring | `sole_holder`, **`three_sides`**, **`one_way`**, **`ring`** |
| corrupted supervisors | **`corrupt_supervisors`** |
| kills and pauses | `crash_loop`, `pause_two`, `stuttering_leader` |
| on four: corrupt memory, forged records, and old, scrambled, empty or foreign disks | `rot_while_asleep`, `outvoted_witness`, `spliced_disks`, `theseus` |
| on all: corruption; an overflowed index | `rot_on_all`, `resets_then_wipe` |
| five, eight or nine destroyed | `lossy_reset`, `rotten_survivor`, `resets_then_wipe` |
| faults during a refill or a reset | `crash_loop`, `theseus`, `reset_then_crash`, `reset_behind_sleepers` |

## Not covered, or covered differently

- **Faults that `run.sh` does not make.** Power cuts that drop unsynced writes, clock jumps, hung, slow or full disks, and a lossy network. `test/audit` could
  not make them either, and the witness judges them from notes in the same way. Overflowed ballots and counters, forged marks, forged records on all, and an hour of random
  faults have no scenario in the witness; see `torture`.
- **A key that was lost, and announced, before a backup was taken.** `test/audit` reports it as missing from the restore, which its README admits. `restores` does not.
- **Losses and restores** are judged by the keys' revisions, which a restore keeps. `test/audit` judged by values. `genuine` ties each value to its revision.
- **A lease whose last renewal has an unknown outcome** is not timed, and one whose grant or renewal took over 2 s is timed from the reply. `test/audit` never renewed, and skipped such slow grants.
- **`-memory`** can only lower the limit. `test/audit`'s flag could also raise it.
- **The workloads differ.** The witness has 6 contended keys for Porcupine and 6 shared counters, where the audit had 32 and 9 private ones. Its
  leases last 3 s and not 5. It times a lease's end by watches and replies, and not by polling.
- **The audit's table of timings** also printed requests a second, replicas hit and peak memory for each fault. Nothing was judged by those.

## The runs

Each was run once, with nine replicas, on a busy shared machine (a load of 50 to 230 on 32 cores) with the files in memory.

| scenarios | state; background load | answers | verdict |
| --- | --- | --- | --- |
| `doubt_waits give_up backup_and_restore`, with TLS | 10 MB; 300 a second | 26,297 | **`epochs` failed**, and all else held. The check was wrong |
| `give_up backup_and_restore`, with TLS, for `testdata/tls` | 1 MB; 100 a second | 6,284 | the same |
| `three_sides one_way ring corrupt_supervisors`, with TLS | 10 MB; 300 a second | 18,782 | held |
| the usual 20, in plain text, to try the new checks on them | 10 MB; 300 a second | 143,479 | held |

In the first, giving up stalled writes for 17.6 s, all 58 write-once keys that it lost were exported, and 3,615 requests with limited or revoked rights got the right answer.

**The check that we changed.** `epochs` demanded that an epoch open on the state at the index that it went on from. After a restore the record names
two indexes: that one, with every key declared lost, and the backup's. The group rightly opened on the backup's. So for a complete restore `epochs` now leaves
the comparison to `restores`, which compares every watched key with the backup's index and excuses none. `restores` also fails if the record claims a
restore that nobody made. We judged the same two records again, without running again, and every check held.

That record of a restore also made `salvage` excuse every earlier loss in the run. It no longer does.

## A second reader

A second reader, who wrote neither judge, compared them check by check. **The witness was not yet as strict.** These eight doctored records
passed all of its checks. By its code, the audit would have caught each; it cannot read the witness's records, so it was not run on them. All are now in `tls_test.go`.

| doctored record | why it passed | now caught by |
| --- | --- | --- |
| a key that was announced as lost comes and goes within an epoch | Porcupine judged only the contended keys | `steady`, new |
| a guard holds wrongly just before a reset | `replies` skips what no watch reached | `guards`, new |
| an epoch's record says lossless at first, and lossy at the end | either version excused the loss | `announced` |
| a write that timed out replaces one that was sent 39 s later | its revision was believed | `announced` |
| a restore lacks a key that an earlier lossy epoch had kept | that epoch's announcement excused it | `restores` |
| a restore has a key that was gone before the backup | only losses were looked for in write-once keys | `restores` |
| a lease is a minute late, and a lossy epoch then drops it | no end was seen, so none was timed | `lease-times` |
| one replica's hashes take over a second | the witness waited 2 s, and the audit 0.5 s | `converges` |

Two parts of the audit's workload were in neither the witness nor `torture`: guards on a key's value, and resting keys that are overwritten.
The witness's clients now do both, on top of what they did. `lossy_reset` and `power_cut_two_dead` now demand their epoch, as the audit's instructions did.

Of the audit's 36 doctored records, ten had no close counterpart, such as a stale previous value, swapped events and a rollback without a new epoch.
Each was made of a real record, and the witness caught each.

**The change to `epochs` is sound.** The record of a restore declares every key lost, so the old comparison excused any missing key and rejected
the right values. `restores` excuses nothing, and fails if no watch saw either index. A record with one key missing at the opening fails it.

The four records above still hold under the stricter judge. One new run, of `pause_two lossy_reset backup_and_restore` with TLS and the new clients,
held on 18,787 answers. So the witness and `torture` together are as strict as the audit was, and `test/audit` is deleted. Two differences remain. Only `torture`
polls for a lease that ends early. And the audit also faulted a restore for a key that was announced as lost and not read before the backup, which a correct group can cause.

## Two checks of leases that were wrong

**`lease-keeps`** blamed the group for a lease that ended 12 ms after its revocation was sent, just before a reset. By the timing, the first attempt took effect and
timed out, and clientv3's own retry found no lease 271 ms after the call began; the record had only that refusal. The recorder now notes whether an attempt was in doubt, and a
refused revocation without that note still excuses nothing.

**`lease-times`** gave four leases of 3 s from 6.3 to 6.5 s of service in `crash_loop`. They had under 4 s: the other 2.5 s were the half second that it counts of
each outage, five times, while all nine restarted, so seven restarts would fail any group. It now counts that half second only for the first outage in which a majority
did not answer, and as before for all other outages; [ETCD.md](../../docs/ETCD.md) allows about a second for each restart.
