# A watch outlives a roll call's epoch, unless it has seen a revision in the gap

2027-01-08

**Problem.** Every blackout is to open an epoch, since old disks look like an honest blackout. But an epoch ended every watch and paged somebody. Some clients never recover from
the first ([Node's elections](../bugs/a-node-election-hangs-after-a-new-epoch.md)), and nobody heeds a page that follows every power cut.

**How we knew.** On real replicas, a blackout on old disks undid five confirmed writes. A guard on the lost revision then passed on another client's value, and a watch that had seen it resumed with no error.

**Options.** Who may go on:

| rule | verdict |
| --- | --- |
| Nobody, as at any epoch | Safe. Every watcher lists its keys again after every blackout. |
| A watch that has seen nothing above the log's last index | Wrong. The old disk's last entries may be a deposed leader's, and a lost write may have had the same revisions. |
| A watch that has seen nothing above the highest sealed index | Chosen. In a trial, the last 1 to 13 confirmed writes lay above it in 5 of 10 loaded blackouts. Their watchers read again needlessly. |

Where the gaps are known:

| place | cost |
| --- | --- |
| Read the records for each watch, as the trial did | A second round for each watch. clientv3 resumes its watches one after another, so that doubles their outage. |
| Send them with each barrier's status | No cache to rot, but up to 40 kB ten times a second. Not built. |
| Read them once in each epoch, and keep them under a checksum | Chosen. A copy that fails its checksum is read again. |

**Choice.** The revisions between the highest sealed index and the jump are the epoch's *gap*. A read there is refused as compacted, and so is a watch whose last revision is there.
A Compact there succeeds, because clients compact at "the latest less a thousand". History itself has no hole: a watch from before the gap is sent the writes that the log kept in it.
A native watch names the epoch in which it saw its last revision, so it is judged exactly, and can resume inside a gap that the new epoch has shown to it.

Only a barrier takes the broker into an epoch, since only it can wait for the records. A watch that stayed connected loses its queue and its pages, which may hold lost events, and reads on from the new history.

The page moves from "the epoch rose" to two things. `keelhaul_last_reset_epoch` changes at any epoch that no roll call opened. `keelhaul_lost_revisions_total` counts clients that name a revision between
the log's last index and the jump, in a watch, a read, a failed guard of equality, or as the Go client's latest stamp. Only a lost write can have had one.

**Wrong guesses.** We meant to look up the gaps at every read of the past. Scans are metered, and the meter is part of the replicated state, so a log of format 2 would have replayed to another state.
The meta has two more numbers instead, and only once there is a roll call. They also make recent reads free.

We meant to count the witnesses in the state machine, which sees both APIs. But a replay would count a guard again at each start, and page again.

**Since then.** A watch that stays connected is judged by [what its client has been told](a-gateway-is-a-front-end-with-no-replica.md), and not by how far the feed has come.

## How many records

There were 64. A group of one opens an epoch at each boot, so 64 boots would have pushed out the record of a real loss. Now 1,024 are kept, of which 64 may be of other epochs, which can have 130 KiB each.
When a roll call's record goes, its gap is compacted. Measured on one core of a busy machine, over 2,000 reads of one key:

| records of roll calls | their bytes | a read from before the last gap | a read from after it | opening an epoch |
| --- | --- | --- | --- | --- |
| 0 | 0 | 6 µs | 4 µs | |
| 1 | 43 | 8 µs | 4 µs | 26 µs |
| 64 | 2,501 | 35 µs | 6 µs | 29 µs |
| 1,024 | 39,942 | 449 µs | 6 µs | 218 µs |

## What is left

- A watch that was sent a revision in the gap after the blackout, and nothing since, is refused if it resumes through etcd's API, which names no epoch.
- A client that computes revisions, as for "the last hundred changes", can name one that no write had. It is counted as a witness.
- Guards and reads through the native API are not counted, since the replica does not decode them. The Go client's stamp stands in for them.
- When the record of the last reset is pushed out, `keelhaul_last_reset_epoch` falls to 1, and pages once.
- Any other epoch still ends every watch, even one that saw nothing lost. Such an epoch drops keys without events, and format 2 replays it without history.
