# What the fixes of format 6 cost

2027-01-09

`3aab954` and `4cfc60f` took turns, three times each, on one idle machine of 32 cores. Each run was `bench/measure --duration 12s --then 'pause --duration 24s'`:
nine replicas under [its caps](../../bench/README.md#the-method), 2 GB, 20,000 stock clients and 50,000 ops/s. In `pause`, four replicas are frozen for 8 s. Cells give the range. No answer was wrong.

| | `3aab954` | `4cfc60f` |
| --- | --- | --- |
| calm: median, ms | 44 to 45 | 45 |
| calm: p99, ms | 65 to 67 | 68 to 69 |
| calm: servers' µs for an operation | 165 to 170 | 164 to 168 |
| `pause`: median, ms | 59 to 60 | 71 to 73 |
| `pause`: p99, ms | 365 | 381 |
| `pause`: calls that timed out | 132 to 150 | 131 to 171 |

A bare majority's replies wait for a further sync and hop, which is the likely cause of the higher median. Calls in JSON were not timed.

## Keelhaul's own clients

`3aab954` also ran `bench/measure --api keelhaul --duration 15s --then 'power-cut --duration 45s'` three times, with 20,000 clients and their default settings.
While it was calm no call failed, the median was 47 to 50 ms, and p99 141 to 240 ms. After the power cut the first write took 6.0, 6.7 and 9.5 s, and four fifths of the load 20.5 to 34.5 s.
**Not all replicas said `serving` when the runs ended, after 35 s.**
