# Attempts on the fixes to clients and tools

2027-01-09

An independent tester, a model, tried to break the day's fixes with real processes on loopback, and compared some results with 5f26434.
The machine was overloaded, so no time here is a measurement.

## Finds

| What happens | Control that passes | Cause |
| --- | --- | --- |
| A group has grown from one replica to three. After a blackout its founder boots first, on an empty or old disk, and cannot enter `keys/r1.kept`. It serves alone, gives a stale read, and confirms a write that is then lost. 3 of 3 runs. | No error, or the error on the manifest's file. | `unreadable` takes a file for absent when `Lstat` fails too. |
| `export --requests --after N` fails on a whole list, and reports a lost restore, if N is the index of a restore that was kept. 5f26434 exits 0. | One more write is kept after the restore. | By reading: a step of the restore lies after the position that `KeptThrough` gives. |
| `cert renew r3` in a second copy of the directory signs for an evicted holder, though the group is in reach. r3 refuses its next start, so a power cut leaves the group in doubt. 2 of 2 runs. | `member list` runs there first, as the manual advises. | Of the `cert` commands, only `revoke` and `confirm` learn the members. |

One earlier find remains, in 2 of 2 runs. The C client never reaches a group of nine under TLS through a proxy that accepts at once, and has a round trip of 0.6 s behind it. With 0.3 s it does.
The fix's page admits that a step of over a second fails.

## What held

| Area | Tried |
| --- | --- |
| `keelhaul lock` | 16 cases, each with and without a terminal, as root and not, on amd64 and 386: exit statuses, daemons, nested locks, inherited files, extreme TTLs, and signals and pauses for one or both processes. No step was left at work, but for a successful command's daemons. Also 600 steps under `ulimit -n 1024`. |
| Watches in C | Two slow watches, with calls inside callbacks and values of up to 600 KB, under TLS, kills, pauses and AddressSanitizer. Four runs of about 2,500 changes had no gap or repeat. |
| Watches in Go | One stranger of three does not end a watch, even with the rest down. Three do. |
| Python and C | The earlier scripts for hung look-ups, a dead name server, renewed certificates and long lists. |
| Python | A released fence after a restore, a numbered write repeated under a released fence, and a sequence that was only read. |
| `up` | A plain start, one just after `kill -9`, and one or all replicas started by hand. |
| Backup | 426,555 leases, by a name that may only read. |
| A second copy | Renewal, bundle and power cut after a replacement, and after a revocation with an eviction. |
| gRPC | Puts on a full connection: none failed, and the key's version matched their count. Abandoned audited puts undid no later write in 20 pauses. |

Two changes in behaviour are small. `keelhaul lock` now fails under `ulimit -i 0`, since it gets no timer.
A Python client that has only read a sequence is refused once with `sequence_lost` after that producer is retired, even just after `last_sequence`.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestLockKillsItsCommandInTimeThoughItIsPausedItself` | As strict about work, since a zombie does none. It no longer shows that the guard reaps, and the timer alone would pass it. As before, it allows 20 s. |
| `TestKnownBugAStepThatHasJustLeftItsGroupOutlivesALockAndItsGuard` | Rightly narrowed. The wider case fails at 5f26434, and passes now. |
| `TestAWatchEndsAtAGroupOfAnotherAuthority` | Stricter: it demands `ErrOtherGroup`. |
| `scene.connect` in `test/controllers` | Only split in two. |

## Leads

- On a full connection, a cancelled put undid a later one in 1 of 60 pauses, and in 1 of 20 at 5f26434. That fits the known limit on late writes, but the cause was not traced.
- Two new groups of nine did not serve within 30 s, with several groups on three cores. Both scripts started their groups when run with fewer. This was not compared with 5f26434.
- By reading, an old disk's manifest wins over a later one that cannot be read.
- By reading, `up` does not see that all directories are in use if one configuration cannot be loaded.
- The Python client fails on conda-forge's Python 3.12.3, which lacks `time.CLOCK_BOOTTIME`.
- Not tried: fences and producers in C, and producers in Go.
