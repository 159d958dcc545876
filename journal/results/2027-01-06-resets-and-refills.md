# Resets and refills under load

2027-01-06. All runs were on six cores of one busy machine, which the load generator shared, with all files in memory. Nine replicas with 2 GB did not fit, so
the run of nine that took 36 s was [repeated only later](2027-01-06-the-third-check.md#at-full-size).

## A majority is destroyed

Three replicas held 2 GB. Two were killed, had their files filled with random bytes, and were started again. The load was `grid` through etcd's API. Times are seconds until
the first write, and every run is listed. *Rationed* is with [the limit on calls during a recovery](../bugs/retries-took-the-processor-from-a-reset.md).

| operations offered in a second | `bcd4f00` | rationed |
| --- | --- | --- |
| none | 12.6 | |
| 10,000 | **40.6**; 20.5; 17.9; 23.4 | 18.1 |
| 12,000 | **40.8**; **48.2** | 20.3 |

In the last of the three quick runs of `bcd4f00` the survivor was refusing most calls already, as overloaded. Probably it was in the other two as well.
A first version limited the calls that wait, and not those that are read. It took 26 to 34 s, since a replica that passes its calls on has them refused at once.

## The survivor is damaged too

Two of the three were wiped, and the third booted with 300 bits flipped in its checkpoint, under 10,000 operations a second, rationed. **Service took 52 and 42 s.** The second run:

| step | s |
| --- | --- |
| the survivor opens its files, and mends a node of the tree | 5 |
| the others fetch all that it has | 15 |
| all ask twice for what is missing | 4 |
| the salvage | 3.5 |
| the survivor's own load ends, and it asks twice again | 3.5 |
| the load and the replay | 3.5 |
| the epoch's first entry counts every key again | 5 |

No step waits for a timer. The processors were nine tenths busy throughout, and each replica had about 1.3 of them.

## Memory while a minority refills

`keelhaul-lab torture`, at `cb14d1d` and `c1a7d6f`. Half of the requests offered are even writes. The bound is 1.5 times the state and 512 MiB, and **no replica passed it.**
Four refills beside five could be run only at under a third of the full size, and the full size only with one refill beside two.

| scenario | replicas | state, MiB | offered in a second | most memory, MiB | bound | all agreed after, s |
| --- | --- | --- | --- | --- | --- | --- |
| `minority-destroyed`, three times on one group | 3 | 2,560 | 50,000 | 3,561; 3,564; 3,773 | 4,352 | 25.3; 21.5; **30.1** |
| the same, twice | 9 | 744 | 12,000 | 1,121; 1,192 | 1,628 | 8.8; 9.5 |
| the same, and all disks then filled † | 5 | about 900 | 40,000 | 1,550 | about 1,860 | |
| the first five faults of `minority-everything`, and all disks then filled † | 9 | 783 | 25,000 | 1,431 | 1,686 | |

† The files outgrew the memory that was set aside for them, so these runs were stopped, and not judged. Their figures are the largest resident size of a worker in samples at least 8 s apart.
A third such run, of nine with about 900 MiB, recorded only the total of all processes, and says nothing.

The third run of three **failed**, since it missed the 30 s by 0.1 s. Its six cores were overloaded: 3 to 6% of the requests failed in each of those runs.
The case that once passed the bound, `minority-everything` on nine with 2 GB and one disk, has not been repeated.
