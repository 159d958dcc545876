# A second test of the core

An independent tester of the core, a model, tested the unchanged programs of `5f26434` as separate processes. Aimed tests found four faults, three of which lose confirmed writes.
The recorded loads showed no wrong answer, and no loss but the announced ones after damage to a majority. Four of eleven records failed on time.

## What was tried

Groups began with 1 to 5 or 9 to 12 replicas, on four cores that the tests overloaded. Each replica had its own network namespace and ext4 image, and a power cut dropped its unsynced writes.
In six records, each start drew the amd64 or the 386 program. Three held about 70 MiB, so they had savepoints.

The faults, often two in a row, were kills, pauses, partitions, blackouts, last words, `go-on`, damaged memory, and old, empty, full, slow, failing or damaged disks. Members were added, replaced and evicted meanwhile.
Nine random walks had 137 rounds of faults that overlapped, and three of the walks damaged any number of replicas. The 386 and amd64 programs gave the same replies to 1,200 requests with extreme numbers.

## The calls recorded

The Go client, clientv3 and the JSON gateway made 411,496 calls. The checker compared answers with one watch's history and with real time: 142,908 confirmed writes, 7,239 leases, 4,476 holds of locks and 1,706 watches.
8,662 answers fell outside that history, so only their stamps were checked. The walks made another 70,980 calls, and checked reads, stamps and the survival of writes.

Ten wrong answers were planted in one record, such as a wrong read, a missing write and a second holder. The checker caught all ten.

## Finds

An epoch announces each of the three losses.

| what happens | repeated | control | cause |
| --- | --- | --- | --- |
| Replicas start while they cannot open their manifests. If all do, the group **goes back to before its first change of members, and sets nothing aside.** If only the founder of a group of one does, and its later peers are down, it gives a stale read and confirms a write that is lost. | 3 of 3; 4 of 4 | right with no error | `latestManifest` takes a file that it cannot read for one that never existed. |
| Two of three are wiped, and the survivor cannot open its sound log for 20 s. The group **opens the empty state.** The log stays as junk, which `export` does not read. | 3 of 3 | right with an error of 4 s | `resetWait` gives the log up beside a blank majority, though the reset would now wait for it. |
| A lone survivor, or a group of one, loses a sector of its log from before its savepoint. The reset **drops about 17,800 keys that the savepoint holds.** If the whole log is lost, they are not set aside either. | 4 of 4 | a group of one is right with its log whole | A reset chooses among the log, its checkpoints and memory, and knows of no savepoint. |
| A replica whose disk takes no writes says `serving`. `member remove` of another counts on it, and stops a group of three. | 3 of 3 | the command waits if that replica is stopped | Neither the state nor `Ready` looks at a stalled disk. |

## Leads

- In three records, replicas were still `catching-up` over a minute after a fault. Each ran the 386 program, which hashed 383 MB/s here against 5,700. Filling one with 900 MB did not end in 500 s.
- Writes stalled for over 30 s once in a group of nine, and once in a group of eleven. The first passed when it was run again. One leader changed with no fault. The overload may explain all three.
- A rerun with three replicas stopped on two full disks. The test's own filler files had probably come back in a power cut, but that was not confirmed. Its calls are not counted above.
- By reading, a reset also passes over a checkpoint that is saved but is not yet the base. And a replica whose later manifests are all damaged obeys an older one among its credentials.
- Not tried: write errors from the device itself, a standby with the last copy on a slow disk, a restore during a change of members, wrong clocks, and states of gigabytes.
