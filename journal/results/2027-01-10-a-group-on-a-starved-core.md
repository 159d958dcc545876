# A group on a starved core

2027-01-10

Earlier runs on starved cores took 34 to 42 s to say `serving`, failed to converge, and once had no write for 112 s. Starvation was only presumed. Their seeds were not kept, so we made the condition again.

Three replicas with 8 MiB, and `keelhaul-lab torture power-cut:2 crashes --duration 40s`, shared one core with 6 or 20 busy loops, and with other tests. The files were in memory. The program was 611797b9. Each row is one run.

| loops | scenario | all first serve after the last fault | the judge's recovery | changes of leader | longest stall of writes |
| --- | --- | --- | --- | --- | --- |
| 6 | power cuts | 4 s | 13 s | 0 | 5 s |
| 6 | crashes | 15 s | **62 s** | 5 | 20 s |
| 6 | power cuts | 19 s | **49 s** | 5 | 19 s |
| 6 | crashes | 4 s | 4 s | 0 | 8 s |
| 20 | power cuts | 8 s | **45 s** | 2 | 11 s |
| 20 | crashes | 8 s | **54 s** | 5 | 26 s |
| 20 | power cuts | 19 s | **not seen** | 8 | 34 s |
| 20 | crashes | 6 s | **53 s** | 3 | 13 s |

No answer was wrong, and no write was lost. In the seventh run watches were also late, one restart missed its 30 s, and the judge of locks could not decide.

**What it shows.** In every run all three served within 19 s of the last fault. The late recoveries are later returns to `electing`, after the last of which the judge counts. In the one log that we read, the leader stepped down because it reached
no majority of voters, and the next was elected in a second or two. A process that waits hundreds of milliseconds for its core is a paused one, so such a machine has faults without end. The proof assumes a step within a tick (B2).
The two runs that converged in time are the two with no change of leader.

**What it does not show.** No stall came near 112 s, so that one is not explained. No older program ran beside this one. Nothing was changed: longer timeouts would calm a starved group, and slow every failover of a healthy one.
