# The promises and the benchmark, after the fixes

2027-01-06. Every run was on one machine, with each replica its own process.

## The promises

Somebody who did not write the code listed 77 promises of the requirements and the documents, at full strength, so that an admitted limit counts as a
broken promise. Independent testers then recorded what clients sent and got back while replicas failed under load, and judged the records against that list.
The machine was starved of processors, and the state had 5 to 110 MB. So the times say little, and nothing was checked at full size.

| commit | held | broken | not checked |
| --- | --- | --- | --- |
| `fd49ac7` | | 45 | |
| `c003a5f` | 32 | 44 | 1 |
| `405de1d` | 47 | 30 | |

At `405de1d` there were 30 records, with 475,000 writes and 4.2 million replies, and 29 scenarios of `test/witness`.
They showed no new bug. Of the 30 broken promises, 15 are broken by the tests of [the known issues](../../docs/LIMITS.md), and 6 by
[admitted limits](../../docs/LIMITS.md). The other 9 broke in these runs:

- Eight replicas waited for a ninth that stayed dead after a power cut. That breaks the 30 s for service, and for agreement.
- A link that leads nowhere needed an operator.
- A reset after five were wiped stalled writes for 3 s.
- A lease of 300 MB ended in three revisions, and its revocation returned an error. That breaks three promises.
- A new group's first answer had the default quota.
- A stolen replica could not be shut out.

Four fixes came after `405de1d`: two to the rationing of reads and writes, one to sessions, and one to unreadable checkpoint files.

## Speed

`bench/compare -n 1 -s keelhaul`, with nine replicas on a 32-core virtual machine that ran nothing else. The two commits took turns, three times.
The host often withheld processor time, so only large differences mean anything.

| `grid` | | `fd49ac7` | `f59060d` |
| --- | --- | --- | --- |
| at its peak, 500 MB, for 12 s | ops/s | 122,946; 76,587; 138,321 | 140,282; 125,004; 152,045 |
| | CPU, µs/op | 122; 143; 116 | 132; 131; 123 |
| 50,000 ops/s, 2 GB, for 20 s | failed | 0; **889,707**; 0 | **598,873**; 0; 0 |
| | p99, ms | 75; failed; 135 | failed; 114; 31 |
| | CPU, µs/op | 279; 2,499; 280 | 511; 287; 321 |
| | memory, MB | 3,088; 3,035; 3,076 | 3,079; 3,099; 3,099 |

Each side failed in the run in which its host withheld most, and the load generator itself ran over 5 s late.
The pages in [journal/bugs](../bugs) say what each fix cost in availability and formats.
