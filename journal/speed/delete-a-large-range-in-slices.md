# A large deletion takes effect at once, and is swept in slices

2027-01-10

**Problem.** A deletion of 500,000 keys held up every other request for 2.7 s, and so did the first 400,000 keys of a lease's end. The target is 0.1 s, with the deletion still atomic.

**How we knew.** `bench/corners` puts a small key in a loop beside the deletion. `BenchmarkEnding` has the state machine's part: about 3.5 µs for each key of 256 B,
in a flat profile of deleting the record, writing its tombstone and copying it to history.

**Options.**

- *Plain speed:* drop whole chunks, and keep one item of history for the range. Not built. The old values must stay readable at earlier revisions and for `prev_kv`, so they must move or stay.
  Moving them means hashing 140 MB twice, beside the count, which alone takes most of the 0.1 s. Leaving them in place is the next option.
- *Endings:* a large lease already [ended in one revision](../bugs/readers-saw-a-large-lease-half-ended.md), with its keys hidden and swept later. Let a range do the same, and make slices small.
- *Refuse a write of an unswept key as busy,* as for leases. That keeps events in key order. But to delete a prefix and fill it again is the usual reason for a large deletion, and stock clients do not retry.
- *Adjust the totals at once,* so that the quota has room before the sweep. Memory would then exceed the quota by all that is unswept.

**Choice.** Endings. A row beside the meta names the range and its revision, and hides each record there that is no newer. If several endings cover a key, the earliest has it.

- A deletion of over three slices counts its keys, deletes a quarter of a slice, and leaves the row. A slice is 4 MiB, where a key counts for 1 KiB beside its bytes. That is not a measure of work, so a salvage can repeat it.
- Each replica's tick votes for the next slice, and names it. The first such vote runs it. The vote is derived from the row, so there is no state to heal.
- A write of an unswept key first sweeps that key, as a slice of its own. No client can see that, so it needs no roll-back. Leases have this too now.
- Only a request's last operation can begin an ending, so no operation has to see one that is not committed.
- A log of an earlier program must replay as it ran. Each new entry with batches bears the flag `Format7`, which only a ballot's first entry had. The state machine's default is the new rule, so every test runs under it.

An earlier trial, whose code was not kept, had four faults that its reviewer found. They are met in this way:

| fault | now |
|---|---|
| an audit record named the wrong request | The row keeps the name, the address and the time of the deletion. A record's span of time reaches from that to its slice. A trail cannot be changed while it has unswept keys. |
| a full quota refused writes, though the keys were deleted | The first slice makes some room. While any keys are unswept, the refusal is "busy", which no session remembers. |
| events came late, and out of key order | They come when the last slice of the watched keys has run. Only a key that is written again meanwhile is out of order. **That is weaker than etcd's habit,** though not than what it documents. |
| most tests ran under the old rule | See above. `TestEndingsAgreeWithTheModelAndTheirTrail` divides each deletion of four keys, and passed 400 seeds. |

**Wrong guesses.** A vote for the lease 0 seemed free to mean "the next slice", but a restore has that lease. Nothing may be swept during a restore anyway, since that stages no copy of a record that the store still has. So the two share it.

A lease's ending has a second witness, its row with a TTL of zero. A range's has none. So a salvage that loses the endings' rows says that any key may be wrong.

## Measured

`bench/corners`, three runs each in turns, with 500,000 keys of 256 B. The later build also had [no floor under the pacer](keep-a-floor-under-the-pacer.md), and the patch below. Neither was kept.

| ms | before | after | etcd |
|---|---|---|---|
| a deletion: others' longest wait | 3,174; 2,911; 3,110 | 141; 142; 139 | 2,849; 2,954; 2,775 |
| its last event | 4,483; 3,261; 3,485 | 4,863; 4,603; 4,714 | 2,849; 2,954; 2,786 |
| a lease's end: others' longest wait | 3,017; 2,617; 2,711 | 116; 92; 80 | 3,553; 3,603; 4,032 |
| its last event | 5,332; 4,815; 4,777 | 6,011; 5,282; 5,705 | 3,556; 3,603; 4,042 |

**The deletion misses its target, because of the count.** The reply says how many keys were deleted, and the index's counts may not decide an outcome. So each replica proves and visits every chunk of the range.
In `BenchmarkEnding` that entry takes 101, 125 and 101 ms, and the longest slice 13 to 22.
Its profile is flat: about a quarter each in proving 65,600 chunks, in finding and fetching them, and in decoding records. The hash alone takes 19 ms.
To fetch the next chunk while one is visited [gained nothing](fetch-a-scans-next-chunk.patch): 145, 108 and 98 ms, on a busy machine. That patch applies to the commit "kv: delete a large range or lease in slices, between other requests".

**What it costs.** A mirror takes whole revisions in order, so it gets no later write until the last slice. Before, the group confirmed none in that time.
To send it the range itself, and not each key, would close that gap.

*Since then.* A mirror is sent the range, and waits no longer. [A tester](../results/2027-01-10-attempts-on-deletions-in-slices.md) found that earlier logs did not always replay as they ran, which is mended.
