# A replica starts cold, from a map, and reads each chunk when it is needed

2027-01-08

**Problem.** A replica read its whole state before it served. On a disk of 40 MiB/s that takes two minutes for 2 GB, and a quarter of an hour for 20.
The promise is 30 s.

**How we knew.** A real power cut of nine cheap machines stopped writes for 99 s. [The loan](../bugs/a-blackout-on-slow-disks-took-84-seconds.md) does not help on links of 100 Mbit/s.

**Options.** (1) Keep the loan: 22 s at 2 GB on fast links, with no load. (2) Find cold chunks by hash, as the checkpoint store does. That needs every table and
every node first, which at 20 GB is about 650 MB (by arithmetic). (3) A map of each slot's hash and place, read whole: 340 MB at 20 GB, or 8 s (likewise). (4) The same map in pages, with a small top.
From the last checkpoint, that gave the first write after **20.6 s**, of which 16 were the replay. [Savepoints](save-a-sealed-state-every-few-thousand-chunks.md) shorten that.

**Choice.** The fourth, and the loan is deleted. The anchor and the log remain the truth, and the map is a hint.

**Wrong guesses.** We had written that every range, comparison and lease would have to tell an unread chunk from an empty one. None does: the store blocks in `peek`, and `kv` changed only in how long a read may wait.
We thought that the checkpointer would need a table of all slots in memory, and that savepoints would need a pin of their own. It needs neither.

## The design

- **A cold store** has the upper four levels of the tree, and a stub in its index for each range of about 400 chunks. A miss reads a range, a page of 256 slots and the chunk. Reading charges no work, so
  roots and charges are those of a warm store. What cannot be read by place is sought by hash, and then fails the store, which leads to a load, a repair or a salvage as before.
- **The map is one file:** pages, ranges, a top, and then records that each lead to a later state. When the records are as long as the rest, or 48 MiB, the next file is made from the last, by the code that a start uses.
  So the map is checked against its root as it is rewritten.
- **The cleaner's moves are recorded from place to place,** so the files of blobs know nothing of slots.
- **The node presumes the anchor whole** if the map says so, every file is there and long enough, and the log leads from the anchor through the savepoint to the mark's head. In any other case it has the store opened first, as before.
- **A snapshot of a cold store** reads its cold pages by itself, and needs no cold chunk, since those are on disk. Otherwise the checkpoint that follows each roll call would have waited for the whole map.
- **In the background** come the tables, the walks, the map and then the chunks, newest file first. While the state machine is reading too, they rest for twice as long as they have read.

## Layouts that lost

None of these was built.

| layout | why not |
| --- | --- |
| A table of slots in the checkpointer, from which rows and maps are written | 240 MB more at 20 GB, and the index of keys would still have to come from elsewhere. |
| The state machine lists itself a little at each tick | It heals a wrong map by itself, but needs a protocol between two actors. Listing all at once pauses it for 0.27 s for each million chunks (`BenchmarkStart`), and is needed only after a load, or when a map has been lost. |
| Leave the youngest files alone, in place of a pin | A chunk that returns to an earlier value is found in an old file, which the cleaner would then delete. |

## What failed on the way

- **The disk's scrubber read a slice in every tick** beside the sweep, which is all that a cheap disk has. It rests until the store is warm.
- **The sweep had two steps in a tick on any disk,** so a fast one would have stayed cold for minutes. And a step can be 32 reads of the sweep or 260 of a walk, so on a slow disk
  every miss waited behind them: with almost no cold request admitted, the state machine still waited for 85% of its time. It shares by time.
- **A deleted map came back after a power cut,** and hid a later one whose number had started again from zero. The simulator's disk showed it.

## What is not known

How long warming takes under load was not measured: no run lasted to its end. All times are single runs of one replica, on four cores of a busy machine. [Nine replicas](save-a-sealed-state-every-few-thousand-chunks.md#nine-replicas) were measured later.
A start with a million chunks, from the page cache and with no records, takes 8 ms to its first answer.
