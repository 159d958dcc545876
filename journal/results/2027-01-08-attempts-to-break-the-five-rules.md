# Attempts to break the five rules

2027-01-08, at `7ef0301` and `5a52b92`

An independent tester read the fixes, and tried to break them on real processes, on four cores of a busy machine. A blackout here is a kill of all
replicas, or of a majority, that also deletes their run directories. So no unsynced write was lost.

## Found

| what | how | seen at |
| --- | --- | --- |
| **Two holders after an honest blackout.** | The holder called Lock or Campaign again, and its rival won. | `7ef0301`; [mended](../bugs/a-holder-that-called-again-after-a-blackout-lost-its-lock.md) in `5a52b92` |
| **The same, with one old disk of three.** An idle watch ended too. | The disk was from before the previous blackout, and the log had been trimmed since. The roll call took its seal for an unknown epoch's, and vouched for nothing. | `5a52b92` |
| **A write lost in silence, after wrong clocks.** | The clocks were a day fast at one blackout, and right ever after. Eras then rise by one. All disks went back to before the last epoch, which opened again, at a lower index. | `5a52b92`; [narrowed](../protocol/an-era-that-is-ahead-moves-with-the-clock.md) |
| **A salvage lost undamaged keys,** and announced it. | The only disk left had a whole log, a checkpoint with one chunk destroyed, and a newer one that was unfinished. The reset took the newer. `export` gave the keys back. | `5a52b92`, and once just before, in 2 of about 50 runs; [mended](../bugs/a-salvage-took-an-unfinished-checkpoint.md) |
| **A backup that cannot be restored, with exit 0.** | `backup - > file 2>&1` appends the report to it. `>>` onto an earlier backup spoils both. | just before `5a52b92` |

## Held

Nine runs of 60 to 150 s had 363 blackouts at random, about a third of them 0.05 to 1.3 s after a start. Groups had 1, 3, 5 or 9 replicas. Three were founded by `ad3443f`, one of them with 16 digits.
In four runs at most a minority came back old or wiped, and in five a majority did. The clients made 129,894 confirmed writes, followed 18 watches (stock, JSON and native), and renewed six leases of 2 s.
In the six runs that began on the new program they also held one lock 200 times, by Lock and Campaign in JSON, the Go client, and, where nothing was lost, clientv3's mutex.

No write was lost to a minority, and each other loss lay in a gap that a record named. No revision or epoch fell, and no revision came twice. No watch missed or repeated an event, and each that had seen a lost write ended.
No lease was lost, the dead one ended, no holds overlapped, and tokens rose. Where nothing was lost, no quiet watch ended, but **a busy one ended at about half of the epochs,** since its last event was not yet sealed.

| also tried | outcome |
| --- | --- |
| Reads, transactions, hashes and watches in a gap; a Compact there | refused and counted; the Compact succeeded |
| A blackout 50 ms or more after the last write, or SIGTERM at once | the watch went on |
| Thirteen honest blackouts, with all clocks right, in 1970, a day slow, a year fast or in 2106 | nothing lost, and revisions rose; 2106 gave 16 digits for good |
| An import with 16 digits, and then eight blackouts, six on old disks | revisions rose |
| Six blackouts during restores of 64 MiB | all of the backup or none, and the exit status agreed |
| 50 s of pauses and kills of a majority | eight leases of 2 s lived; a dead one of 5 s ended after 19 s |
| Lock or Campaign after a restore, old disks or a wipe; a late Unlock; a certificate with one prefix | one holder |
| A destroyed chunk behind up to three roll calls | only that chunk's keys were lost, but for the row above |
| `export` of a history that was cut or zeroed, in 123 ways | exit 0 only with every key |
| Data of `ad3443f`, with four kills or blackouts in the first 0.6 s, eight times | keys, history and a lease whole |
| Backups to links, pipes and descriptors; another group's backup; empty prefixes; overflows; `status` | right, or refused. A backup by `ad3443f` names no group, so any group takes it |
| Configurations as Windows saves them | used if they have a byte order mark; UTF-16 without one, UTF-32 and Windows-1252 are reported as damaged |
| `bundle` and `join`, without systemd: cut, damaged, repeated, of another group | right, or refused. A pipe whose reader fails still costs the seat its mark |

## Not tried

A real burst of over 100,000 writes a second, an index ahead of the line in an epoch that is not, the Lock service by gRPC, memory that stays wrong after replays, and a history that is set aside twice.
