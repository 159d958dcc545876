# Checkpoints stay at a fortieth of the state, and reach the device in small writes

2027-01-08

**Problem.** The aim is 6 bytes to the disk for each byte that clients change, and [patches](save-patches-and-not-whole-chunks.md) left about 7.4. And on a disk of 40 MiB/s, the log's syncs must not wait behind the rest.

**How we knew.** From `BenchmarkWear`, and from arithmetic: a sync of a megabyte holds such a disk for 25 ms, and saves were paced at 64 MB/s, which is more than it has.

**Options.** Each row is one run of `BenchmarkWear` at a sixteenth of the scale, of which the last 1,000 s count. The log is not included. Since batches are packed, a fortieth of 2 GB is about 19 s of `grid`.

| checkpoints, s apart | chunks between savepoints | pieces, MB/s | map | for a changed byte |
| --- | --- | --- | --- | --- |
| 12 | 6,000 | 11.7 | 1.35 | 5.47 |
| 25 | 6,000 | 10.9 | 1.34 | 5.13 |
| 12 | 12,000 | 10.3 | 0.91 | 4.69 |
| 19, a fortieth | 12,000 | 9.8 | 0.91 | 4.47 |
| 38, a twentieth | 12,000 | 9.1 | 0.90 | 4.20 |
| 76, a tenth | 12,000 | 8.7 | 0.90 | 4.04 |
| 19 | 24,000 | 8.9 | 0.68 | 4.01 |

The files were 2.7 times the state in every row. The log and the mark add about 1.7, by arithmetic: 2.9 MB/s of batches, and 12 KiB for each of 100 entries.

**Choice.** A fortieth still. A tenth saves 0.4, but whoever fetches a checkpoint then replays up to 76 s of log, in about 14 s, and a wiped majority has only 20 in all. Doubling the chunks between savepoints saves 0.8,
but also doubles the 4.8 s of replay after a blackout, and the first write is due in 10. So both stay, and **the aim is missed, at about 7.**

`disk.WriteGently` replaces the pacing. It hands the device 128 KiB, and waits for that, so a write of the log queues behind 3 ms at most, and no rate need be guessed. It uses
`sync_file_range`, since a full sync of each part would add a commit of the file system's journal.

**Wrong guesses.** That checkpoints were the lever: once savepoints write the chunks, a checkpoint is only its nodes. And that `SaveWork` could go. A few costly requests
change few chunks, so no savepoint would bound their replay. It stays, and grows with a state of over 2.5 GB.

## Small writes

Nine replicas with 100 MB on capped disks, under `writes` at 35,000 ops/s for 14 s. One run each, so the gain is not shown beyond the noise. The second build also made less garbage.

| | p50 | p99 | p99.9 | writes a second |
| --- | --- | --- | --- | --- |
| paced, in syncs of 1.5 MiB | 70 | 135 | 182 | 389 |
| unpaced, in parts of 128 KiB | 64 | 116 | 150 | 531 |

## Other loads

With 32,000 setpoints a second, as in `writes` at 50,000 ops/s, the benchmark wrote 35 MB/s, or 4.2 for a changed byte. With a log of about 10 MB/s **that is more than a disk of 40 MiB/s has.**

Three real replicas with 80 MB wrote 0.2 MiB/s at 20 ops/s, 1.0 at 200 and 2.6 at 2,000, with round trips of 10 ms. On loopback, 2,000 took 7.8. Half of that is the mark, whose two slots are a block each.
We left those: in one block, one bad sector would take both.

## Ten times the state

With `-wear-gb 20`, at a thirty-second of the scale and for 18,000 s, pieces took 9.5 MB/s, the files 2.63 times the state, and the heap 0.30 of it. So none of those grows faster than the state.
Scanning the patches for each victim took 0.17 of a core, from under 0.05, and the walks 0.24.

The map took 52 MB/s, but most of that is the scale's fault: each record lists every file, and the number of files is not scaled. By arithmetic it is 5 MB/s at full scale, since the
map is rewritten after each 48 MB of records, however large it is.

Backups and restores were run only from 250 MB to 1 GB, once each, on one replica and busy cores. A backup took 4.1 and 20.2 s, and a restore 8.2 and 33.5. The restore's reset took 1.0 and 4.2 s.
So from about 7 GB it would outlast the 30 s for which `restore` polls for it. It has since been given 20 s more for each GB.

**Since then.** Both choices were overturned: [saves are paced](saves-get-what-the-log-leaves.md), and [checkpoints come at a twentieth](the-cursor-reads-from-memory.md).
