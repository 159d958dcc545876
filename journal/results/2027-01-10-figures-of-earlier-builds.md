# Figures of earlier builds

2027-01-10. The manual gave these figures until it was cut down to those of the latest build. They are the last that we have on their subjects, and each section names its build or its date.

## Method

    bench/measure --side ad3443f --side . --runs 3 --disks /dev/shm

That needs root and 32 cores. It runs nine *cheap* replicas: each has two cores, 100 Mbit/s, round trips of 10 ms, and a disk of 40 MiB/s and 3,000 IOPS.
They hold 2 GB of fresh random records. 20,000 stock etcd clients, each with a lease and a TLS connection, offer the mix `grid` at 50,000 ops/s for 60 s.
A wait starts when its request falls due, and a failed request is infinitely slow. [bench/README.md](../../bench/README.md) defines the mixes and the faults.

- **The column "runs" says where a figure departs from that.** Semicolons separate runs.
- Figures are of `29265a2`, or with † of an earlier build of that day. `ad3443f` is the previous version. It had one run of plain `grid` beside these, and two of scans. Its other figures are older.
- The other loads and faults follow `grid` on the same group, as with `--then '--mix reads --duration 20s'`.
- The machine is virtual, and its speed varies by 15% from one start to the next.
- The disks' images are in memory. The caps hold, but a sync takes no time, and a power cut keeps what was not synced.
- The hardware's limits are estimates, from hops, bytes and system calls.

## Speed

| | target | Keelhaul | runs | `ad3443f` | hardware's limit |
|---|---|---|---|---|---|
| p99, ms | 70 | 65; **121**; 61 | 3; the host took 5% of the second | 266 | 37 for a write |
| p50, ms | 45 | 43; **47**; 42 | 3 | 69 | 30 for a read |
| CPU, µs an operation | 0.55 of `ad3443f` | 166; 188; 155: 0.62, **missed** | 3 | 268 | |
| at 100,000 ops/s | none fail, p99 100 | p99 139; 46% fail; 164, **missed** | 3 of 20 s | 31% fail* | the link is full at 135,000 |
| its link, Mbit/s | 75 | 75 in, 84 out, **missed** | 2 of 20 s | 105, estimated | 63 |
| `writes` | none fail, p99 100 | none fail, p99 205; 191; 186, **missed** | 3 of 20 s | 565 to 1,290* | the link is 85% full |
| `reads`, with 5,000 watches | the same | none fail, p99 52; 53; 52 | 3 of 20 s | 272* | |
| four paused, with the leader | p99 300 | 133; 147 requests fail | 1† | up to 6,000 | |
| four lose 5% of packets, likewise | none fail, p99 500 | none fail, p99 393; 238; 307 | 3 of 12 s, 100 MB, with the loss for 7 s | not measured | |
| four starved, likewise | the same | 150; 13 requests fail | 1 | not measured | |
| a wave of reconnects | the same | not measured | | | |
| offered twice the peak, by hasty clients | 80% of the peak within 300 ms | 71; 60; 84%, **missed**. `b4ced4d7` had 98; 77; 85 | [3 in turns](2027-01-10-overload-and-the-peak-against-b4ced4d7.md) of `6d16fe9c`, 10 s, 50 MB, one core each | answers take over 3 s | |
| three times | the same | 0; 0; 9%, **missed**. `b4ced4d7` had 98; 25; 91 | likewise; the rig ran late in each collapse | | |
| a stall of 5 s at 90% of the peak | passes in 5 s | over 10; over 10; 8, **missed**. `b4ced4d7` had over 10 | likewise; the rig ran late | | |
| idle, of a core | 3% | 8.3%, **missed** | 1, 10 MB† | 12% | |
| idle, kB/s | 40 | 40 | 1, small† | 400 | |

\* Its clients' packets were in plain text, and not capped.

The peak of `reads`, by `0f75b67` with no caps, 100 MB and 1,000 plain connections, was 341,000; 368,000; 376,000 ops/s. etcd 3.7.4, in turns with it, had 49,700; 57,500; 56,900.

In single runs of [an earlier build](2027-01-10-where-the-time-goes.md), 84,000 of 100,000 ops/s were served behind 12 gateways. A dead gateway's controllers were back in 11 s, and all in 68 s after the gateways lost power too.

## Interfaces

`go test -bench . ./test/interfaces` times each way in, on three replicas without caps. These are one or two short runs, on eight cores.

| | target | Keelhaul |
|---|---|---|
| CPU for a call over HTTP, against gRPC | at most twice | an add 2.0 times; a get 2.1 to 2.6, **missed** |
| adds over HTTP on one counter, against the Go client | half its rate | 0.94 with 50 callers; 0.36† against one client that 1,000 share, **missed** |
| a scan of 5,000 keys, against `ad3443f` | no slower | through Keelhaul's client 6% and 19% slower, **missed**: each read runs twice, to catch flipped bits |

## Corners

`bench/corners` times each kind of request through each API, at a usual size and at ten times that, with etcd beside them. It checks every answer.
Each side has three members, which share six cores with the client, and talks in plain text to one follower. Files are in memory and there is no delay, so waits that a real network hides show here.
Values are 256 B unless a row says otherwise. "gRPC" and "JSON" are etcd's APIs on Keelhaul, and "HTTP" is its own. Backups and restores use each side's commands.

There were three runs, with etcd 3.7.4 in turns. Keelhaul's figures are of the build just before [large deletions](../../api/DETAILS.md#large-deletions) went in slices. Those with ‡ are of the build after, with [two trial patches](../speed/delete-a-large-range-in-slices.md#measured).

| ms: the median run (the worst) | etcd | gRPC | Go client | etcd, JSON | JSON | HTTP | why slower |
|---|---|---|---|---|---|---|---|
| a get of 256 B | 1.1 (1.2) | 1.9 (2.0) | 2.0 (2.1) | 1.5 (1.7) | 1.9 (1.9) | 1.8 (1.9) | a |
| of 2,560 B | 1.1 (1.1) | 1.9 (2.0) | 1.9 (2.1) | 1.6 (1.7) | 1.4 (2.0) | 2.0 (2.0) | a |
| of 50 KB | 1.5 (1.6) | 1.6 (1.9) | 1.5 (2.0) | 3.1 (3.2) | 1.8 (2.0) | 1.4 (1.5) | a |
| of 500 KB | 2.7 (2.7) | 2.7 (2.9) | 2.4 (2.4) | 15 (16) | 11 (12) | 8.1 (8.8) |  |
| a put of 256 B | 1.2 (1.3) | 3.0 (3.2) | 3.1 (3.2) | 1.5 (1.8) | 3.0 (3.0) | 3.1 (3.1) | a |
| of 2,560 B | 1.2 (1.5) | 3.1 (3.3) | 3.1 (3.3) | 1.7 (1.7) | 3.1 (3.1) | 3.0 (3.1) | a |
| of 50 KB | 1.7 (2.2) | 2.7 (2.7) | 2.9 (3.2) | 3.6 (4.3) | 3.2 (3.2) | 2.8 (2.8) | a |
| of 500 KB | 6.4 (7.0) | 8.1 (24) | 8.3 (24) | 20 (21) | 14 (23) | 9.8 (23) | b |
| 64 puts of 2,500 B at once | 6.8 (6.8) | 6.7 (9.7) | 6.0 (9.8) | 8.6 (10) | 9.1 (12) | 8.1 (11) |  |
| of 25 KB | 14 (16) | 29 (37) | 22 (29) | 25 (29) | 33 (35) | 41 (47) | b |
| four puts of 100 KB at once | 5.0 (5.7) | 7.2 (8.8) |  |  |  |  | b |
| others' longest wait beside a stream of those | 11 (18) | 14 (17) |  |  |  |  | b |
| four of 1 MB | 30 (31) | 45 (46) |  |  |  |  | b |
| others' longest wait | 35 (40) | 23 (26) |  |  |  |  |  |
| a transaction of 10 puts | 1.4 (1.6) | 3.5 (3.5) | 3.4 (4.6) | 1.9 (2.0) | 3.1 (3.3) |  | a |
| of 100 | 2.4 (2.9) | 3.7 (6.6) | 3.9 (6.9) | 4.7 (5.2) | 5.3 (9.0) |  | a |
| a scan of 10 keys | 1.1 (1.1) | 2.0 (2.0) | 1.9 (2.1) | 1.5 (1.8) | 1.3 (1.4) | 1.3 (1.9) | a |
| of 100 | 1.2 (1.3) | 1.2 (1.4) | 1.6 (1.6) | 2.9 (3.1) | 2.3 (2.4) | 1.8 (2.4) |  |
| of 1,000 | 3.8 (4.1) | 3.5 (3.8) | 3.2 (3.2) | 13 (17) | 14 (15) | 9.5 (9.9) |  |
| of 10,000 | 23 (30) | 28 (29) | 23 (25) | 133 (153) | 114 (127) | 78 (94) | c |
| the first ten of 50,000 | 7.2 (7.6) | 2.4 (3.1) | 2.4 (3.2) | 7.9 (8.8) | 2.5 (2.9) | 2.3 (2.4) |  |
| of 500,000 | 65 (68) | 2.1 (2.4) | 2.2 (2.3) | 67 (68) | 2.0 (2.3) | 2.3 (2.3) |  |
| a put, until 100 watches have it | 2.0 (2.5) | 3.4 (4.0) | 3.4 (4.0) | 4.8 (6.0) | 4.9 (5.7) | 4.4 (5.3) | a |
| until 1,000 have it | 27 (29) | 12 (17) | 14 (14) | 34 (37) | 28 (30) | 23 (30) |  |
| 2 rivals each hold a lock | 86 (95) | 19 (20) | 17 (17) | 101 (101) | 16 (16) | 20 (21) |  |
| 20 rivals | 99 (118) | 185 (188) | 94 (101) | 102 (106) | 96 (109) | 172 (182) | a |
| a backup of 50,000 keys | 111 (125) | 212 (220) |  |  |  |  | d |
| of 500,000 | 719 (772) | 2,206 (2,238) |  |  |  |  | d |
| a restore of 50,000 | 1,069 (1,072) | 1,002 (1,347) |  |  |  |  |  |
| of 500,000 | 3,026 (3,105) | 6,515 (7,208) |  |  |  |  | d |
| a deletion of 50,000 keys‡ | 295 (297) | 24 (30) |  |  |  |  |  |
| others' longest wait | 292 (294) | 66 (83) |  |  |  |  |  |
| its last event | 295 (297) | 384 (456) |  |  |  |  | e |
| a deletion of 500,000‡ | 2,849 (2,954) | 141 (142) |  |  |  |  |  |
| others' longest wait; the target is 100, **missed** | 2,849 (2,954) | 141 (142) |  |  |  |  |  |
| its last event | 2,849 (2,954) | 4,714 (4,863) |  |  |  |  | e |
| revoking a lease of 50,000 keys‡ | 344 (363) | 415 (486) |  |  |  |  | e |
| others' longest wait | 332 (351) | 75 (88) |  |  |  |  |  |
| revoking one of 500,000‡ | 3,603 (4,042) | 2,043 (2,059) |  |  |  |  |  |
| others' longest wait; the target is 100 | 3,603 (4,032) | 92 (116) |  |  |  |  |  |
| its last event | 3,603 (4,042) | 5,705 (6,011) |  |  |  |  | e |

Where Keelhaul is slower:

- **a.** A replica leaves 1 ms between its frames, and between entries, to gather requests. A lone client pays that at each step. [Without it](../speed/keep-a-floor-under-the-pacer.md) a get is quicker than etcd's, but a steady load takes a third more CPU.
- **b.** One batch of large writes leaves in each round, so that small requests can pass. How much of the gap that explains was not measured.
- **c.** Each read runs twice, to catch flipped bits.
- **d.** A majority confirms each page of 1 MiB, one after another, and the file is read back. A restore goes through the log. etcd copies one member's file, and is stopped for a restore. Pages that overlap could narrow this.
- **e.** The keys are swept between other requests, which etcd holds up instead.

## Healing

Seconds count from the end of the fault, with 50,000 ops/s on offer.

| | target | Keelhaul | runs | `ad3443f` |
|---|---|---|---|---|
| all nine lose power: first write | 10 s | 8.2; 6.3 | 2 | 49 |
| four fifths of the load | 30 s | 22; 14. Over 1% still fail at 32 | 2 | |
| the same at 20 GB | 10 s | 10.2, **missed** | 1, one replica of four cores† | not measured |
| `grid` at 20 GB | none fail | none fail | likewise, on a link with no cap† | 4% fail at 8 GB |
| four workers crash | 3 s | 2.4 for the one that was timed; none fail | 1† | 7 to 14 |
| digests split | 2 s | 1.7 | 1† | 10 |
| one bit flips in a chunk | stays in service | it does, up to 16 KiB | small tests | a reload |
| four wiped | none fail; whole in 1.3 times the floor | 10 fail as they go, **missed**; 43 s, on a floor of about 44 | 1, 150 MB† | writes stall 3 s |
| five wiped | 1.3 times the floor, and 10 s | first write after 28, on a floor of about 25 | 1, 150 MB† | |
| five wiped, with no caps | 20 s | 14.9 | 1† | 38 |
| writes stall on a fault of the leader | 0.3 s | 0.19 to 0.28; with packet loss 1.0, **missed** | 1 each, 100 MB† | |

The floor is the state over a link's spare rate, so 2 GB take minutes. Reading 2 GB from the disk takes 48 s, so a replica serves before it has read them.

## Disk and memory

| | target | Keelhaul | runs | `ad3443f` |
|---|---|---|---|---|
| bytes written for a changed byte | 6 | 7.1; 6.8; 7.0, **missed** | 3, on files that still grow | 12.4 |
| idle with a lease, GB a day | 0.5 | 37; 31, **missed** | 2 short, small† | 31 |
| memory at 2 and 20 GB | 1.5 times the state and 512 MiB | 3.6 to 4.0 GB, of 4.2 allowed; 26.1† | 3; 1 | 3.4 |
| files, likewise | 3 times the state and 1 GiB | 3.4 to 4.6 GB; 28.4†. At 2 GB, 6.4† after 22 minutes, and growing | 3; 1 | 3.9 |

## Missed targets

- **[Nine separate cheap virtual machines](../../docs/PERFORMANCE.md#separate-machines) have little to spare at 50,000 ops/s,** unless they have gateways. After a power cut the quickest wait for their disks, and the others for their cores.
- **Twice the load has no margin,** even on one machine. One run of three collapsed, with the rig itself running late. When the host took a tenth or more of the cores' time, most requests failed, and so did most of `writes`†.
- The figures from one machine are of young files.
- After all nine were starved for 5 s, `writes` took 27 s to regain four fifths of its load, and 100,000 ops/s had not in 29 s†.
- An idle replica's checks of its own memory and disk alone take 3% of a core.

## Mirrors

Nine replicas, 10 ms apart, shared **four cores** of a busy machine with the load and the mirror, with their files in memory. The load was 5,000 ops/s of `grid` with 20,000 leases, on 200 or 300 MB.
[A long link](#a-long-link) was measured apart.

| | measured | target |
| --- | --- | --- |
| lag, which is what would be lost | 0.3 s; at most 0.75 | 2 s |
| the same, while 500,000 keys are deleted | at most 0.75 s | 2 s |
| the group's p99, which is 51 to 53 ms with no mirror | 57 to 82 ms in four runs; 56 to 66 during a first base | under 10% more: **missed** |
| a restore of 339 MB over links of 100 Mbit/s, to the first write | 48 and 58 s, which is 1.8 and 2.2 times its time on one link | 1.3 times, and 30 s |

    go test ./test/mirror -run none -bench . -benchtime 1x -size 300MB -load '--rate 5000 --controllers 20000 --duration 8s --warm-up 1s'

### A long link

Three replicas shared four cores of a busy machine with the load, the mirror and a relay that gave it 100 Mbit/s. The load was `grid` with 20,000 leases. Each row is one run, of at most 30 s.

| data | round trip | ops/s served, of those offered | measured |
| --- | --- | --- | --- |
| 60 MB | 400 ms | all 50,000 | a lag of at most 1.4 s |
| 2 GB | 400 ms | 45,000 of 50,000 | a lag of about 1.1 s; once 2.1 s, which it logged |
| 60 MB | 10 ms | 61,000 of 250,000 | a lag of at most 0.6 s |
| 100 MB | 150 ms | all 50,000 | a first base in 21 s |
