# The main job and the reproductions, after format 8

These are single runs on one machine of 32 cores. They check that the fixes hold, and are no comparison of speed.

## The main job

`keelhaul up`, and then `keelhaul bench` with its defaults: the mix `grid` on 2 GB, by etcd's API over 1,000 connections in plain text, for 60 s.

| offered | answered | failed | p50 | p99 | p99.9 | longest write stall | wrong answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 50,000 ops/s | 3,000,381 | 0 | 5.0 ms | 14.3 ms | 30.0 ms | 11 ms | none |

## The testers' scripts

Each runs the unchanged programs as separate processes. Those that take over at a reserve were given `--take-over`, and two accept the new refusal of a restore whose revocations cannot be read. A tester who had not changed them found those as strict.

| scripts | result |
| --- | --- |
| `revert`, takeovers, a mirror's disks and clocks, `--at`, `retire`, revocations | pass |
| a gateway's link: long changes, reads and lists of revocations, and 600 ms | 12 of 12 pass. One on far gateways had failed once in four earlier runs. |
| who holds a lock, the clients' variables, TimeToLive, a large lease's end | pass |
| a mirror under 50,000 ops/s | At a round trip of 400 ms its lag reached 1.1 s. At 150 ms a base of 100 MB took 20 s. |
| commands in an overload | They ended well while 59% and 73% of calls were refused. Three runs on a busy machine could not set their case up. |
| one name for a group | Both fail, and that is an expected failure. |
| the reserve's list of certificates | It passes only with a `retire` added, so it does not count. |
| 91 scripts of earlier fixes, at `9a616b29` | 90 pass. One could not put its 8 million keys in time, and neither could `b4ced4d7`. About 50 more, on flipped bits, disks and earlier hangs, were not run. |
