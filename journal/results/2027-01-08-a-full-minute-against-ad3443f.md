# A full minute of `grid`, against `ad3443f`

2027-01-08

`bench/measure` with its defaults: nine cheap replicas on one machine, 2 GB, 20,000 TLS connections, and 50,000 ops/s for 60 s. The disks' images were in memory, and the data was freshly loaded.
The two commits ran in turns. No answer was wrong in the five runs that ended.

| commit | stolen by the host | failed | p50, ms | p99 | p99.9 | µs an operation | disk bytes for a changed byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ad3443f` | much | did not end in 200 s | | | | | |
| `793ef25` | 2.7% | none | 48 | 91 | 141 | 202 | 6.3 |
| `ad3443f` | 8.5% | 92% | | | | | |
| `793ef25` | 0.3% | none | 45 | 90 | 174 | 177 | 6.6 |
| `ad3443f` | none | none | 66 | 274 | 365 | 250 | 13.1 |
| `793ef25` | 0.1% | none | 43 | 70 | 100 | 169 | 7.0 |

**The p99 met its target of 70 ms in one run of three, and the CPU, at 0.68 times, missed 0.55.** Two single runs of earlier commits had given 63 and 64 ms. We do not know whether a later change or the machine made the difference.
Most seconds have a p99 of 60 to 75 ms. The first two runs each had a peak of 170 to 200 ms at about 40 s, which was not traced.

**Since then** a [checkpoint was found to end at that time](../speed/a-large-state-collects-less-often.md), and collections have become rarer.
