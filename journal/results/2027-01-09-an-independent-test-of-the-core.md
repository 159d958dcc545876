# An independent test of the core

An independent tester, a model, tested the unchanged programs of `21e03fb` as separate processes. Aimed tests found four faults, none of which `776f9d9` has.
The recorded loads showed no wrong answer, and no loss but the announced ones after restores and after all disks went back.

## What was tried

Groups began with 1, 2, 3, 5, 9 or 10 replicas, on four shared and often overloaded cores. Each replica had its own network namespace and ext4 image, and a power cut dropped its unsynced writes.
Eight of the 17 recorded runs held about 75 MiB of keys and values, so they had savepoints, patches and cold starts.

The 122 rounds of faults, often two in a row, had kills, pauses, partitions, blackouts, last words, restores, damaged memory, and old, empty, full, slow, failing or damaged disks.
Members were added, replaced and evicted during such faults, also by two commands at once. In 13 further rounds, every copy of a large state was damaged: each epoch's record covered what was lost.

## The calls recorded

The Go client, clientv3 and the JSON gateway made 656,415 calls. The checker compared answers with one watch's history and with real time:
232,032 confirmed writes, 15,040 leases, 10,244 holds of locks and 4,629 watches. Another 22,756 ranges were recorded beside their only writer's model.
11,813 answers fell outside that history, mostly just after an epoch. Their stamps were checked, but not their values.

Ten wrong answers were planted in two records, such as a wrong read, a missing write and a second holder. The checker caught all ten.

Three alarms were the test's own faults. Five early runs saw the index jump, since their watch left out some keys. The checker overlooked that a restore's record lists all keys as lost.
And puts were confirmed while `fsync` hung, since the log uses synchronous writes; with those held up too, none was.

## Finds

| what happens | repeated | control | cause |
| --- | --- | --- | --- |
| A group grows from one to three. Its founder boots on a disk from before that, keys included, while its peers are paused. It gives a stale read and confirms a write, which is then **lost and not set aside.** | 3 of 3 | a group founded with three is right | It obeys the old manifest, as LIMITS says. By our reading, `setAsideBefore` then sees the same lineage, and keeps nothing. |
| In an idle group, a restart of 2 s makes a lease of 60 s end 29 s late. | 2 of 2 | 0.1 s with no restart; 2.8 s at `776f9d9` | `kv/quiet.go` leaves out claims. |
| Voters on old or empty disks open an epoch without the data of a standby that is present. A standby that returns after their roll call **sets nothing aside.** | 3 of 3; 2 of 2 | a member with a vote keeps the write | Resets and roll calls count only voting seats. |
| In an idle group, 10 to 12 s of a 20 s outage of the disks count against a lease. | 2 of 2 | 1 s at `776f9d9` | With no claims, nobody notices the outage. |

Sixteen scripts for bugs that were already known were run again, and all still fail.

## Leads

- On overloaded cores, a group of two took 34 and 42 s to say `serving` after a power cut. On quieter cores, three replicas with 300 MB took 4 to 5 s after a kill, against 2 to 3 s at `776f9d9`.
- After a large deletion on slow disks, all three replicas logged that their memory had failed a checksum. None was damaged.
- Once `/readyz` passed, and the next request got 503 from the warming replica.
- Once a checkpoint was reported damaged just after bits were flipped in memory alone.
- Not tried: the first find with a bundle from an old copy of the group's directory, `go-on` during a change of members, TLS for clients, and states of gigabytes.
