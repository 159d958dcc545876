# What the fixes of format 5 cost

2027-01-09

`5f26434` and `060737c` took turns, three times each, on one idle machine of 32 cores. Each run was `keelhaul up`, and then `keelhaul bench` at 2 GB and 50,000 ops/s for 12 s, first with `grid` and then with `reads`.
Cells give the range. No answer was wrong, and no call of `grid` failed.

| | `5f26434` | `060737c` |
| --- | --- | --- |
| `grid`: p99, ms | 23 to 27 | 22 to 28 |
| `grid`: servers' µs for an operation | 272 to 281 | 275 to 282 |
| `reads`, with 5,000 watches: the same | 250 to 251 | 253 to 260 |

So the checks of stock clients' calls, of heartbeats and of the index's line together cost about 1 to 2%. The groups were in epoch 1, where the line holds back no write. A group of one, which now applies each entry twice, was not timed.
