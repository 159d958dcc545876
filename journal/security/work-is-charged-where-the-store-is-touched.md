# Work is charged where the store is touched

2027-01-05

**Problem.** Every replica applies every entry, and again at each replay. One entry that outlasted the watchdog's 8 s
therefore stopped the group for good. Requests had a limit on work, but each call site chose what to charge, and several
missed something: the bytes of keys, old values, the comparisons of a sort, the end of a lease. Memory had holes of the
same kind.

**How we knew.** An outside review stopped real groups in three ways, and broke the bound on memory in two. Scaled to
three replicas (`test/security/costly_test.go`), four kinds of entry had a worker killed at `fd49ac7`. A transaction of
185 puts with `ignore_value` took a worker to 3,303 MiB, against a bound of 1,253.

**Options.** (1) Add the missing charges at their call sites. That leaves the next one to be found: a lookup of an
absent key beside a 1 MB value hashes the megabyte, and was charged one unit. (2) Limit entries by the clock. Replicas
would disagree. (3) Let the store count what it hashes and copies. For leases: (a) cap their keys and bytes, which costs
a write to the lease's row with each put, and refuses programs that etcd accepts; or (b) end a large lease in slices.
For chunks' bounds: even a cap of 8 KiB on keys alone would still let a key that counts 33 bytes keep 16 KiB of bounds.

**Choice.** (3) and (b), and a bound is chosen afresh when the keys that made it long are deleted. The same count feeds
the watchdog. The attacks are now refused after 0.7 to about 3 s. A lease with six million keys holds writes up once for
about 3 s; its remaining keys went in 19, 27 and 37 s in three runs, and the longest write meanwhile took 0.18, 0.33 and
0.9 s.

**Wrong guesses.** We thought that a buffer of changes could grow fourfold as needed. A request keeps the buffers that
it has outgrown, and a refused transaction reached 972 MiB against a bound of 882; large requests now add up their sizes
first. We also thought that bounding an entry bounded its memory. With one watcher, a deletion of 247 MiB reached
1,300 MiB, and the watcher got nothing in 15 s.

All timings were taken on a busy shared machine.

## The meter

A unit is about one key visited by a scan, 256 bytes hashed or 64 copied. Scans and deletions took 24 to 93 ns a unit.
Charges depend on the chunks and on the calls made in the entry, which are equal on all replicas. They do not depend on
snapshots, the allocator or the shape of the index. A sort is charged by a formula, because the number of comparisons
depends on Go's version. The index is the one cost that cannot be charged, since its shape depends on how the store was
loaded. That is why keys have a cap. Our first cap, 8 KiB, failed the comparison with etcd, which uses keys of 70,000
bytes. It is 128 KiB now, and the index no longer moves a page's other keys to insert one. In three runs of
`BenchmarkMachine`, with and without the meter, the noise was larger than any difference.

The price is that outcomes near a limit depend on the layout of chunks. After a salvage the layout can differ, because a
chunk does not merge with a lost one. So in that replay charges count double, and the replay stops where a limit on work
decides anything. That is a margin and not a proof.

## Progress, but not for ever

The meter reports progress every 65,536 units. An endless loop through the store would do so too, so reports end at four
times an entry's ceiling, plus an amount that grows with the state. A reset gets eight units for each byte of the state,
since it may have to repair all of it. Work that touches neither the store nor the meter reports nothing, and is still
taken for a hang.

## A lease that is too large

What remains of such a lease is a lease with a TTL of zero. Clients do not find it, and the replicas' timers vote at
once that it has run out. Each majority of votes deletes another slice. So there is no new queue or timer, and the
remainder survives restarts and resets like any lease. Leases that run out together are never split to fit an entry:
those that do not fit wait for the next vote.

## A revision that is too large

A watcher gets a revision whole, and it is in memory about four times on the way. Over 64 MiB, history answers that the
revision is compacted, and names the range of keys. Only watches that ask for all of it end, and every etcd client knows
to read again. The same deletion now peaks at 554 MiB. A watch of 400,000 deleted tiny keys gets them all, at 417 MiB;
at `fd49ac7` it got nothing in a minute.

## What the fuzzer found

`FuzzCost` builds extreme states and requests, and checks work against the ceiling, allocation against work, and the
store's size against the quota's count. `BenchmarkCostPerUnit` runs the same generator at the real limits, and reports
the worst call.

| found | before | fixed by |
| --- | --- | --- |
| reads of history with large replies | 5,446 ns and 2,201 bytes a unit | charging every response by its size |
| reads of the past | 6.2 s for one request | charging each note of a page |
| the keys of a lease, listed a thousand times | 673 MiB allocated | charging each item of a response |
| overlapping deletions in one transaction | 351 bytes a unit | bounding and charging the estimate of their size |

After these, 40 seeds at the real limits gave at worst 200 ns and 203 bytes a unit, and 2.0 s for one call. The fuzzer
has had only about 1,800 runs, since each takes a third of a second.

The meter also showed that about half the charge for deleting a tiny key was the verification for a merge that then
failed: 66 units became 36. Reading found three more holes. Trimming history could delete millions of tombstones in one
entry. Small allowances could each overshoot by a large chunk, thousands of times in one entry. And a page of a backup
could hold thousands of values that had grown since.

## What is left

A client with all rights can still make one entry take seconds: a deletion may use twice the limit of 32 million units,
and its roll-back as much again. A reset that repairs the state is one entry, however long it takes.
