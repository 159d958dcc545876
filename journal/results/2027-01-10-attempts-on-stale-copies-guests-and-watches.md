# Attempts to break the fixes to the replicas

2027-01-10

An independent tester read the replicas' changes from 4f50cfb5 to 5b4cda74, and ran them as separate processes. Groups had three or five replicas, with their data in memory, on four cores of a very busy machine.
There were five finds. Three lose confirmed writes, and all three concern volumes. A new epoch announces each loss, and the writes stay on the volume that was left out.

## Finds

| | what happens | runs | control | cause |
| --- | --- | --- | --- | --- |
| 1 | Files are copied from a plain directory to a first volume while the group serves. After an orderly stop it starts on the copies, and serves an old value. | 2 of 2 | From one volume to another it waits. A copy made after the stop loses nothing. | `nextStint` counts nothing for a replica that has no volume. The manual says that it waits. |
| 2 | **A regression.** The data and its checkpoints are on two volumes of `/etc/fstab`. The group boots without `keys/rN.kept`, and the second is late. It waits for 0.3 s, and then serves without a confirmed key. | 2 of 2 | 4f50cfb5 waits and loses nothing. So does the new code if it has its record. | The presumed record names the first volume, so `survey` no longer reads `/etc/fstab`. |
| 3 | **A regression.** One replica of three is full, and a stock client lists all three. Its waiting calls of Lock fail with `EOF`. | 8 of 95, and 6 of 94 calls | None of 88 failed on 4f50cfb5, twice, nor with no full replica. | A guest's connection gets its share of calls, and is then closed. The journal admits it, but the limits do not. |
| 4 | Replicas wait on stale copies, and say "copy the files again". The operator runs `rsync`. They start in the middle of it, and serve the old value for good. | 2 of 2 | If they are stopped first, nothing is lost. | The two small records arrive before the log. Neither the error nor its row in the manual says to stop the replica. |
| 5 | 200 clients repeat one comparison over 153,600 keys, with no operation. A holder loses its lock of 5 s, and is told. | 2 of 2 | With a get in the same transaction, the lock holds. | `Renews` takes a comparison over a range for the check of a lock, so it goes first too. |

## What held

| change | trial | result |
| --- | --- | --- |
| Earlier disks | Groups of b4ced4d7 and of 4f50cfb5, with 72 MB, a lease, a lock and two roll calls, were killed or powered off, and started on the new code. | All four were whole within 3 s, with the same 293 keys and the lease. The kills opened no epoch. |
| Landmarks | A roll call on old disks gave up a write. Blackouts followed, and then the newer disks came back. | It stayed away after 1 and 7 blackouts, and after 2 if either earlier version had given it up. It came back after 10, as the limits say. It also came back if b4ced4d7 had given it up and no blackout followed. |
| A flip in a savepoint | All logs were removed, and the savepoints that had one key got a flip. | The key was kept, and 4f50cfb5 lost it. One run each. |
| A salvage beside savepoints | Every copy of one chunk was destroyed. | One state in the new epoch, which lacked only that key. But 4f50cfb5 passed too, so this trial does not show the fix. |
| Counts | 6,757 counts and limited reads, at present and past revisions, while leases and ranges among 80,000 keys were deleted. | All matched a model. |
| Slow watchers | 18 watchers were paused, thin or idle for 45 s. | No gap. Five with events of 1 MB were cut off, and the same five on 4f50cfb5. |
| A replica that lags | 16 watches in JSON, while it was starved six times. | 28,380 events in order, and none missing. The latest was 7 s late. Leases of 5 s that renewed only there were lost, which is a known limit. |
| A gateway's link | 8,000 watches, twice, through 62 kills, stops and pauses of replicas. | 48,665 events over about 40 moves, with no gap. The link was not thin. |
| Load and faults | Two runs with blackouts, stops, wipes, rot, flips and floods. | 462,847 values and 4,839 refusals were checked, and none was wrong. |
| A sudden burst | Stock clients sent 10,000 to 150,000 puts at once. | None was refused for good. In one burst of 150,000, 5,582 passed their 20 s; in a second none did. |

## Tests that were changed

No test was weakened in a way that hides a known fault. The admission's tests got tighter limits, and `check` no longer retries seeds that miss a kind of reset. These are somewhat weaker:

| test | how |
| --- | --- |
| The judge of orders | It now allows up to 13 s wherever the present clocks are apart, whether or not an epoch waits for them. With right clocks it is unchanged, and two new cases show that it still fails a late group. That is justified. |
| The simulator's plots | One in five used to stay strict to its end, through the last power cut. Now each ends in a plot that may cost the epoch. Other classes still end strictly. |
| The mixed seeds | They are new, but only `explore` runs them on unchanged code. Once a restore is possible, they take any `ERROR_BUSY` for a refusal. |
| The stale copy's expected failure | It became tests that all begin on a volume, which is why find 1 passed. What the limits still list has no test. |
| A watch in JSON on a replica that lags | Its test through the real API was deleted, and the new one uses a pretended backend. |
| The admission's damaged states | `steady` and `stale` copy other fields, and `idle` is always false. So they are not drawn by themselves. |
| A full replica's clients | The last one that was seated is left out, since it may be a guest. No test there has a client that lists several endpoints, which find 3 needs. |

The narrower read in the test of wide writes, and `count.go` among the files that apply nothing, follow the intended changes.

## Arguments for giving up

These were judged by reading.

| limit | verdict |
| --- | --- |
| Revisions begin again with a ticket | Holds. A choice at `init` to go without a ticket would let a real site avoid the case. |
| A lost chunk costs later writes | Holds. Bits that no seal covers would give a state that nobody can check. |
| A late volume that is on no record | Holds for the four ideas, but **overlooks an operator's flag.** A container's command line outlives its keys' directory. A flag there could demand a file that the operator puts on each real volume. |
| A reset from a survivor that is behind | Holds. The rule that was built misses the case, and breaks the 30 s. |
| A rival manifest after a lost pledge | Holds as a trade: five faults against two. |
| A reset from memory that nobody sealed | Holds. |
| A flip at the socket | Holds. |
| A roll call's winner that is cut off | Holds as a trade. The page says that a safe rule exists, so it is costly and not impossible. |
| Clocks that disagree | Holds. |
| A save that fails | Holds. |
| A hung disk under standard error | Holds for a third process. The supervisor could also write the worker's lines, and start a worker without waiting for its own; the page does not weigh that. |
| Watches that resume in turn | Holds for the round trip, but **overlooks the reads of history,** which the page names as the cause of the 30 s. A watch of one key that exists, and last changed before its start, is owed nothing. One get would show that. |
| A link's short wait after a loss | Holds. |

## Leads

- Find 2 with the mark on the late volume, and find 3 with Campaign.
- A watcher that reads 8 kB a second is cut off after about 20 s of an event of 1 MB, on 4f50cfb5 too. It may never get past that event.
- A comparison over a wide range may pass the gate of a warming replica, as a renewal.
- A stop of a warming replica on a slow disk, flips in a connection's flags, and a gateway's new marks on a thin link were not tried by themselves.
