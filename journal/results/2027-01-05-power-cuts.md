# Power cuts and an old disk, on nine machines

2027-01-05. This page records the runs as they were written up then. The code has changed since, and
[PROMISES.md](2027-01-07-the-77-promises.md) has the latest measurements.

Measured at `a9df791` on nine 4-core virtual machines, with 2 GB and 50,000 operations a second on offer, by somebody who wrote none of the code. Later commits were not measured.
**No answer was wrong and no acknowledged write was lost. Promise 2's 30 s were missed in 6 of 13 runs.**

A power cut dropped unsynced writes to the data directory and the mark, the page cache, and the run directory. `test/witness` recorded and judged 392,752 answers.
Since a new epoch excuses losses to that judge, another client wrote 1,031,811 keys once each, and all were read back at their acknowledged index.
The benchmark found no wrong answer in 29.8 million; 31% of its requests failed. Each run was made once. Times are in seconds from the last start or the end of the partition:
*serves* until every live replica has acknowledged a write, and *agrees* until all of them say `serving` and stay so.

| run | epoch | serves | agrees |
| --- | --- | --- | --- |
| all nine lose power and return | same | 17.5 | **33.2** |
| again † | same | 25.8 | 29.8 for eight; **r8 not in 64** |
| a third time † | same | 17.8 | 28.3 for eight; **r8 not in 63** |
| all lose power, and again 11 s into the recovery † | same | **36.6** | **33.6** for eight; **r8 not in 113** |
| four lose power while r8 has no vote † | same | 14.8 | 17.5 for eight; **r8 not in 64** |
| four lose power, and five are healthy | same | writes stall for 0.11 | 23.6 |
| all lose power, and the leader stays dead | new | 17.9 | **46.0** for one, 18.2 for the rest; 17.3 on its return |
| all lose power, and the leader and one more stay dead | new | 19.7 | 29.3; 30.0 on their return |
| all lose power, and two stay dead ‡ | new | 25.5 | 26.1 |
| all lose power, and four stay dead: no answer for 51 s | same | 2.3 | 29.2 |
| all lose power, and five stay dead: no answer for 135 s ‡ § | same | 9.6 | 16.8 |
| one returns on an old disk and mark, with the other holders of 111,000 writes cut off: no answer for 52 s | same | 6.2 | 8.3 |
| r8 is replaced by an empty machine § | same | 0.5 | 23.9 |

† r8's host withheld about 60% of its processor time. It was replaced after these four runs.
‡ Unplanned: a mistake in the test's script did not restart those replicas. § The benchmark was not running during the recovery.

With four dead, and with the old disk, `/readyz`, `/status` and the log named the absent replicas. Memory peaked at 3,254 MiB of 4,119.

**The misses.**

- **One slow machine can hold up the whole group.** After the double power cut, r8 took 32 s to read its disk. The roll call waited for it, although the other eight had read theirs within 12 s.
  A dead machine costs about 18 s and an epoch.
- **A cold start at 2 GB leaves too little slack.** A replica needed 15 to 30 s to load its state and replay the log, and three took 33 to 46 s, on hosts that withheld 10 to 20% of their processor time.
  Meanwhile they passed requests to the others.
- **The starved r8 never caught up** under load, in windows of 63 to 113 s.

The judge also faulted the first unplanned run, for its dead replicas and its epoch, and the run with four dead, for a later pause of r5 that the test had not noted. Both are the test's mistakes.
