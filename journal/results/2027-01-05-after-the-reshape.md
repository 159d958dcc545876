# The judges and the benchmark, after the fixes and the reshape

2027-01-05. Each judged run had nine replicas on one 8-core virtual machine, with about 30 MiB of state (`torture`: 88 MiB), and was made once.
A reboot there is a kill that also deletes the run directory. **No run had a wrong answer, or lost a write without a new epoch.**

| commit | run | outcome |
| --- | --- | --- |
| `b1c65f5` | `torture minority-everything`, twice | Held. The slowest recoveries took 3.0 and 2.2 s |
| `b1c65f5` | `torture random --duration 3m` | Held, through 155 faults |
| `b1c65f5` | the witness: `one_old_disk` alone, and its seven scenarios with TLS | Held, on 21,705 and 158,356 answers |
| `b1c65f5` | the witness's usual 20 scenarios | **Two checks of leases failed**, on 323,154 answers. [Both checks were wrong](../testing/keep-two-judges.md#two-checks-of-leases-that-were-wrong), and were replaced |
| `103b8ff` | the usual 20 scenarios | Held, on 311,796 answers. Service returned within 11.2 s, and agreement within 11.7 s |
| `103b8ff` | the seven scenarios with TLS | **Failed on time**, on 163,742 answers: see below |

In `corrupt_supervisors`, 200 places in the memory of four supervisors are overwritten. One supervisor died without a word, and its worker with it. That replica stayed down for
at least 49 s, while the other eight served. Only [a service manager](../../test/CASES.md#recovery-that-is-late) restarts such a replica, and the witness runs none.

## Speed

`bench/compare -n 1 -s keelhaul -- --mix MIX --peak --concurrency 12288 --size 500MB`, for 10 to 12 s, on a 32-core virtual machine that ran nothing else.
The two commits of a row took turns. Different rows ran on different machines, so compare only within a row.

| change | mix | ops/s before | ops/s after | CPU before, µs/op | CPU after |
| --- | --- | --- | --- | --- | --- |
| the fixes, `fd49ac7` to `fa866c6` | `grid` | 145,624; 138,289; 156,712 | 158,662; 142,061; 144,741 | 131; 124; 113 | 121; 125; 129 |
| the reshape, `0b76742` to `aa57d3e` | `grid` | 114,481; 126,860; 123,639 | 128,253; 125,405; 125,908 | 152; 137; 144 | 137; 139; 142 |
| both, `fd49ac7` to `76e2dd8` | `writes` | 104,219; 85,727; 98,487 | 92,830; 90,773; 94,992 | 185; 173; 160 | 169; 175; 176 |

One run at `fa866c6` had 6,788 failed requests and a stall of 278 ms. No other run had a failure.
