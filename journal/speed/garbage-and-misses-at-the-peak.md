# The peak of `writes` gets less garbage and fewer misses, but no wider trust

2027-01-10

**Problem.** The mix `writes` peaked at three times etcd, against a target of five. The first version, `fd49ac7`, was thought to be quicker.

**How we knew.** From profiles of a follower among nine, with two cores each, 200 MB, limited rights and 1,000 plain connections, for 7 s:

    bench/measure peak --mix writes --size 200MB --plain --connections 1000 --disks /dev/shm --warm-up 3s --duration 7s --profile follower -- --concurrency 6144

**Under the caps the link is the bound.** `bebeb338` served 59,000 ops/s with links at 92 of 100 Mbit/s, and 1.1 cores. A replica receives 196 bytes for an operation, of which 146 are random values. So no program could pass 85,000.

**Without the caps the applying thread is.** It has work for about 90% of the time, and a core for 70 to 75%. The checkpointer takes 0.3 cores, the clients' loop 0.2, the node 0.1 and the collector 0.03 to 0.11.
With 20,000 TLS connections the loop takes 0.3, and the collector 0.25. The load's cores were half idle.

**Options.** (1) Keep the memory of large undo steps. (2) Size the checkpointer's lists before filling them. (3) Reuse the log's buffers. (4) Place a cut's changes by rank, not by a search.
(5) Small trims of applying. (6) Verify and hash a chunk once in an entry. (7) Give the applying thread more of a core.

**Choice.** 1 to 5. The sixth gains most, but at a promise's cost: a flip in a trusted chunk gets into the root, and takes a load where it is now mended in place. [The patch](trust-a-chunk-through-an-entry.patch) has it.

**Wrong guesses.** That hashing was the cost of the accounts, of which a limited client's put changes two. To skip it gained 3% at first, and to put off the hashing of large chunks lost that again, since they had left the cache.
That the collector or the checkpointer held the peak down. That the host could be ignored: with 0.7% of the time stolen one build served 94,000, and with 4.7% it served 68,000.

## The roofline

A limited put changes a chunk of 2.5 KB and two of 0.7, and adds 0.3 KB of history. It hashes about 11 KB, which is 1.1 µs. It follows about ten misses in a row, and one took 60 ns here from the third cache, and 170 to 240 from memory.
So we estimate that it needs 3 µs as the store is laid out, and one thread could serve 330,000 ops/s. It takes 7.5. With only 2,000 keys it still took seven tenths as long, so most of the gap is instructions, and no function but the hash has over 6%.

## Together

`bebeb338` took turns with itself and only these changes, on a quiet machine with under 0.4% stolen. No answer was wrong. **The gain at the peak is within the noise, and the target is missed:** the median is 4.4 times etcd's better run.

| `writes` | `bebeb338` | after | etcd, with 2,048 in flight |
| --- | --- | --- | --- |
| ops/s | 72,300, and 0.2% refused; 99,900; 98,800 | 92,900; 100,200; 103,200 | 21,300; 23,000 |
| µs an operation | 208; 151; 156 | 163; 151; 145 | 580; 548 |
| p99, ms | 332; 211; 252 | 180; 195; 199 | 252; 221 |
| memory, GB | 0.98; 0.98; 0.97 | 1.06; 1.00; 1.03 | 0.90; 0.89 |
| values of 30 B to 50 KB: ops/s, and p99 | 99,200; 254 | 106,400; 141 | |

The first run of each set on that machine was slow. On a busier host, `fd49ac7` served 64,500 and 94,300 with 3,072 and 8,192 in flight, and `bebeb338` 71,900 and 69,200. The host took 2% of the second run of the first, and 5 to 6% of the others.
So a loss is neither shown nor ruled out. That version's applying took 5 µs for an operation, against 8.

Three hundred random logs of about 2,000 steps gave the same roots, charges and responses before and after.

**The compiler's profile stays as it was.** A new one served 193,400, 187,800 and 193,100 ops/s of `grid`, against 189,700, 192,200 and 190,400. It was taken on three crowded cores, on which its run of `grid` was overloaded.

## Each change by itself

| garbage | before | after |
| --- | --- | --- |
| undo steps, of a follower's 640 MB in 7 s among three replicas | 174 MB | 13 to 17 among nine, at three to four times the rate |
| the checkpointer's lists, with the cut's: one state machine and checkpointer at 60,000 ops/s | 136 MB/s | 84 |
| the log's buffers, of those 640 MB | 51 MB | not among the largest |

A step of over 1 MiB had been dropped, and the next grew from nothing. Only a busy group's steps are that large. Up to 32 MiB of them are now kept, until the scrubber's pass ends.
A cut's searches were 2.5% of applying, in a profile.

The trims were switched at random at every entry, in one process that ran a state machine and a checkpointer in real time, on a crowded machine. Each figure is the mean of the quickest three quarters of 250 to 700 entries, and good to about 1%.
The load is `writes` on 200 MB, unless it is `grid` on 1.6 GB. "Left out" is what all the trims together lost without that one.

| time to apply | alone | left out | values of 30 B | 30 B to 50 KB | `grid` | kept |
| --- | --- | --- | --- | --- | --- | --- |
| a page of the index holds its prefix | | 2.5% | | | -0.8% | yes |
| prefetch the bits that a write sets | -0.1% | 2.5% | | | | yes |
| read a number eight bytes at a time | | 1.8% | -2.1% | -0.1% | | yes |
| prefetch a whole chunk | -0.8% | 1.9% | | | -0.6% | no: [the opposite](trim-a-flat-profile.md) had gained as much |
| copy chunks for savepoints past the caches | -1.4% | 0.9% | -2.3% | -0.4% | | no: it is assembly |
| remember the slots of accounts and leases | -0.6% | 0.6% | | | -0.3% | no |
| prefetch each level of the index | | 0.1% | | | -0.4% | no |
| all those | -4.3% | | | | | |
| trust 4 MiB of chunks in an entry of 300 to 720 writes | -2.6%; -3.3% | | -6.9% | -4.8% | -0.7% | no |
| in one of 1,080: 0.5, 1, 2 and 4 MiB | -3.0%; -4.8%; -5.8%; -7.3% | | | | | no |
| everything | -12% | | | | -3.1% | |

## What gained nothing

These are single runs of the peak, with 1 to 4. Unchanged, it served 97,500 with 0.4% stolen, and 87,900 with 1%.

| | ops/s | stolen |
| --- | --- | --- |
| the checkpointer keeps its low priority while savepoints are late | 97,200; 97,100 | 0.1%; 0.2% |
| hardly any collection (`GOGC=1000`) | 91,200 | 0.1% |
| a tenth as many savepoints | 82,100 | 3.9% |
| all rights, so no accounts | 87,100 | 4.0% |
| `GOMAXPROCS=2` | **73,200** | 0 |

With two processors for Go the applying thread had work only 55% of the time, and 0.6 cores were idle. We did not trace why. Separate machines are measured with that setting.

## What stands in the way

Five times etcd needs a fifth to a third less time for a write, or a whole core for applying. Charges decide outcomes, so each write must still find its three chunks. To change the accounts once for an entry would need new rules.
They are a fifth to a quarter of applying. Of the garbage that is left, a sixth is each entry's changes, copied for watchers even if there are none, and up to a third is the copies for savepoints, whose pool each second collection empties.
