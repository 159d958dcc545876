# The main job, before and after the five rules

2027-01-08, `ad3443f` against `776f9d9`, in turns on an otherwise idle 32-core virtual machine.

    keelhaul up --dir /dev/shm/g
    keelhaul bench --endpoints "$(seq -s, -f 127.0.0.1:%g 2379 10 2459)" --duration 20s

That is nine replicas, 2 GB, 20,000 leases, 1,000 plain connections and `grid` at 50,000 ops/s through etcd's API. Nothing was pinned or capped, and the files were in memory, so it says nothing about cheap hardware.

| | `ad3443f` | `776f9d9` |
| --- | --- | --- |
| failed, and wrong answers | none | none |
| p50, ms | 6.5; 6.1; 6.0 | 5.9; 6.4; 5.9 |
| p99, ms | 27.1; 19.2; 17.9 | 16.3; 19.7; 17.2 |
| longest time with no write, ms | 23; 17; 10 | 10; 15; 8 |
| CPU of the whole run with its loading, s | 1,625; 1,318; 1,332 | 1,393; 1,357; 1,293 |

The rules, format 3 and the room for twelve seats cost nothing that these runs can show. In the first pair the host held the processors back for about 30 s in all.

## On cheap hardware

    keelhaul-lab measure --side PROGRAM --disks /dev/shm --duration 30s

The same load on the same kind of machine, but on 20,000 TLS connections, with two cores for each replica, round trips of 10 ms, 100 Mbit/s, and disks of 40 MiB/s and 3,000 IOPS. The disks' images were in memory, so a sync took no time.

| | `ad3443f` | `776f9d9` | target |
| --- | --- | --- | --- |
| failed, and wrong answers | none | none | none |
| p50, ms | 64; 61; 60 | 62; 58; 60 | 45 |
| p99, ms | 256; 223; 207 | 227; 199; 205 | 70 |
| CPU, µs an operation | 268; 250; 244 | 254; 245; 247 | 0.55 times |
| disk bytes for a changed byte, before the files are full | 10.6; 12.2; 12.7 | 11.7; 11.6; 12.4 | 6 |

[The rig's first runs](../testing/carry-every-packet-through-the-rig.md) of `ad3443f` had 10% and more failing. They were made before its generator was mended, and on a host that held its processors back, so believe these.
