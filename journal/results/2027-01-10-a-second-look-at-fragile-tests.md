# A second look at the tests that were fragile or weakened

2027-01-10

A developer who had written none of them went through those that earlier reviews had left open.

| test | finding |
| --- | --- |
| Whether an event waits for a trace of its seal | It does, as a result with no ticket. `TestHoldersThatAreKilledJustAfterAnEventHaveProofOfItsLoss` shows it, and catches the mutant `vm`. |
| The admission's scene "nine, with jitter" | **Still passes by its seed.** Of 20 seeds, 6 had under 99% of their renewals prompt, the least 92.6%. One of those also missed the 85% of calls, and one the second for recovery. |
| The two cases of a refused certificate | **Not mended, and not run.** By reading, a refusal that is slower than the client's patience for a try, or than its last 2 s, leaves a write that was sent and never answered. "Unknown" is then true. The cure is to send no write on a connection that has had no reply, at the cost of a round trip. |
| `TestHungDiskDoesNotHoldUpAReset` in `test/boots` | **Not mended, and not run.** By reading, the disk hangs by a file lease, which the kernel breaks after 45 s. Six restarts and a reset must fit in that time. The simulator's story of that name has no such limit. |
| The last power cut | It is allowed 5 s again. Only a cut on wrong clocks, which comes before it, gets their wait too. |
| `TestLargestMarkFitsItsSlot` | Its mark has every handover again. |
| The order of a backup that began again | Nothing to put back. Under writes a backup has changed keys after later ones, so it has no order. |
| A flip in the index's counts | `TestADamagedTallyNeverGivesAWrongCount` aims at them. |
| Slices and early ends of leases in the simulator | [Mixed seeds](../testing/mix-every-kind-of-write-into-seeds.md) have both. It still has no mounts, and only a story catches the mutant `c4`. |

## Two limits that stay

Neither was tried. To sort a large deletion's events at delivery needs the whole revision, which is sent in pieces, and history does not say which of a transaction's deletions were its last operation's.
To refuse a costly comparison before it runs would refuse what works today, and the index's counts may decide no write's outcome.
