# Attempts to break the fourth fixes to the core

2027-01-09

An independent tester, a model that wrote none of the fixes, read most of them and ran the programs of `8c5499d1`, `4cfc60f3` and `279f0a23` as separate processes. "The release" is `3aab954`.
It found three regressions. It had about 20 minutes on three overloaded cores, so most cases ran once, and no time is a measurement.

## Finds

Each repeated, and passed with its trigger left out. The *drafts* are the authors' answers, built before they were committed.

| What happens | Cause | The release | State |
| --- | --- | --- | --- |
| The files of running replicas are copied to new volumes, a write is confirmed, and the copies are mounted. **The write is lost** in an announced epoch, and nothing is set aside. | The restart on another mount drops the state in memory. | Keeps the write | `279f0a23` mends the plain case. A group of one still lost the write if the copy had no log, or was from before a roll call. A draft passed all three. |
| One follower has an uplink of 4 Mbit/s, and writes for 10 s in every 30 s. Six bursts cost the sound replicas 3, 3 and 4 elections in three runs. | A seat may depose a leader again after 10 s. | 0, 2 and 0; the second pair of runs was starved of CPU | Elections in two runs of a draft: 1 and 0 |
| A group has always run below an entry of `/etc/fstab` that is not mounted. After the upgrade it says that its files are elsewhere, and to mount the volume. Once that is done it **serves an empty state** in a new epoch. | The advice ignores the files that a mount would hide. | Serves | A draft says to copy them first. To mount without that still empties the group. |

## What held

| Fix | Attempt | Result |
| --- | --- | --- |
| Format 6 | Six upgrades of three replicas under writes: rolling, all at once, with one wiped, and with a removed replica and an absent standby. A blackout followed each. | None of 2,763 confirmed writes was missing |
| Offers from memory | The first case | Serves the holder's state |
| The wait for a standby | The first case | `go-on` names it, and ends the wait |
| Removed replicas | The first case | The write can be exported |
| Many histories | The first case | 431 MB after 13 restarts, which its script accepts |
| Savepoints in a reset | The first case, with three replicas | All 20,480 keys are kept |
| Late volumes | The five first cases | Four pass. In the one with a tmpfs the replica now waits, as intended, so the script stops early. |
| A newcomer behind a dead link | The first case; one of five that two peers cannot dial; two of five that hear no majority | One, one and no election |
| A leader on a thin link | The first case | One election, and then every write succeeds |
| Replies that wait for a trace | The first case | No silent loss |
| | Three replicas as a star, with one paused, both, and with the bare majority restarted; a bare majority of five | No request failed. In a star of five some did, as in the release. |
| All | Three replicas under a recorded load, with pauses, cuts, a partial mesh, restarts, slow syncs and blackouts | An earlier tester's checker found nothing wrong in 11,574 requests |

**Not run:** resumed machines, the second epoch over replays, the cleaner's checks, the full log beside a failing save, ruins that a reset passes over, a disk that a roll call did not see, and the three races that the wait for a trace brought out.
Distant replicas were not tried, since the kernel has no `netem`. The upgraded states were a few megabytes at most.

## Changed tests

These were judged by reading.

| Test | Verdict |
| --- | --- |
| `TestReplicaThatBootsBehindADeadLinkToTheLeaderIsNotInDoubt` | **Weaker** at `4cfc60f3`. The excused second follows from the new election, but the boots one at a time are gone. Reported. |
| The story of a bare majority that takes no other fault for a standstill | It has three more faults, but none comes straight after the cut any longer. Reported. |
| `TestAMajorityOfReplacedVolumesHeals` | Stricter about the key. Its case of a bound directory that is made anew is gone, and a like one is an expected failure. |
| `TestSalvagePrefersAWholeOlderStateToRuins` | Slightly weaker: nothing bounds the histories without a log. |
| `TestNoHistoryIsDeletedUnasked` | As strict, if the author's count of 19 files before is right. That was not measured again. |
| `TestCheckpointsAreSetAsideIfEveryLogAndMarkIsLost`, `TestLateSurvivorWithoutALogKeepsItsCheckpoint`, `TestAnAddToALostValueCostsNoLaterPuts` | As strict for the case that each names |
| `TestAResetFetchesAStateThatItsHolderCannotSave`, `TestOneFlipInABareMajorityCostsOnlyTime`, the last power cut of each run, and the former expected failures for savepoints, pins, removed replicas, admission, replays and killed holders | Stricter |
| The judge of roll calls, and the copy of an empty list of handovers | Sound corrections of the simulator |

## Arguments that no fix is possible

Neither [the one about a save that fails](../impossible/serve-for-ever-beside-a-save-that-fails.md) nor [the one about late files](../impossible/tell-files-that-are-gone-from-files-that-are-late.md) was refuted.
The first covers a disk with no room. It does not cover a broken `checkpoints` directory beside a log that has room for the state.

## Leads

- Once, after a copy was mounted over a running replica, it said that the volume of `checkpoints` was missing, though that never had one. The mount may have fallen within one survey of the paths.
- The release's records have no `Fleeting`. A replica that had given a volume up for a mounted tmpfs or overlay may wait after the upgrade.
- The wait for a trace holds back results. Whether a watch can send an event sooner was not checked.
