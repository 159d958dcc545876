# Attempts on the second fixes to the core

2027-01-09

An independent tester, which is a model, tried to break the fixes for volumes, resumed machines, founders and the first epoch. It ran unchanged programs as separate processes, on three cores of a heavily loaded machine.
The builds were `2fffc2b` and `2fc7077`, and "the release" is `5f26434`. Each find repeated, and passed with its trigger left out.

## Finds

| What happens | Cause | The release | State |
| --- | --- | --- | --- |
| A rolling restart with a broken mount moves every copy under the mount points. If that layer does not outlast a boot, a blackout **loses every key.** | A replica that had given its volume up counted for the next one. | Loses nothing | Mended at `2fc7077`, and run again |
| A replica that has filled its root with a refill never takes its volume back. | The trial of its record needed room. | Serves in 1 s | Mended at `2fc7077`, and run again |
| A founder on the image from before its first start answers from the empty state after 0.8 s. It confirms a write that is then lost. The later members reach it after 1.2 s. | A head at position 1 skips the wait for them. | Not run | Reported |
| A guest that is resumed from a snapshot gives a stale read and loses a write, if its peer was killed and has started again. | That peer's beat starts at random, so it shows no leap. | Not run | Admitted by the fix's page |
| With one replica of three dead, a guest that stands still for 6 s leaves the group in doubt. | It gives up its vote. | Serves | A documented cost |
| After a rollback of disk and run directory, the write's other holder returns and no epoch opens: 14 of 21 times if it was killed just after the write, and 0 of 5 a second later. | Probably that a seal is stored only after the reply. | 4 of 10 | Reported |
| One replica has given its volume up, and another waits for its own. Mounting both in that order opens a reset's epoch. The key that was checked was kept. | Not traced. | No epoch | Reported |
| In a new group without tickets, a read at revision 2 counts as a lost write, and one at revision 1 is refused. | It begins with a roll call's gap. | Answers both | Reported |

## What held

- Two recorded loads, judged by an earlier tester's checker, had no wrong answer. One had 34,440 requests to three replicas under pauses, partitions, kills and garbage, and opened no epoch.
  The other had 23,859 to five, under blackouts, old and empty disks, replaced members and `go-on`. No log that was kept says that a machine stood still.
- Under QEMU, a resumed guest whose peer had only been cut off gave up its vote, and nothing was lost.
- A new group without tickets keeps its quota, and takes a restore. Its first lock with a TTL of 60 s waited until about that long after its start.
- With a volume dead in a blackout, the group served after 13 s with last words, 14 s with `go-on`, 18 s with `old_disks = 0` or four seats, and 21 s with `give_up_after = "20s"`.
  With none of those it waits, as documented. The release serves after 22 s.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestOneVolumeIsGivenUpAfterABlackoutButNotAMajorityInTurn`, deleted | **Weaker.** Its first half demanded unsafe behaviour, but its second forbade the first find. `2fc7077` brings that half back. |
| `TestAMajorityOfReplacedVolumesHeals` | Weaker: another directory at the same mount point no longer has to heal. The manual says so. |
| `TestAVolumeThatWasGivenUpIsRememberedUntilItIsBackOrStruckOut` | Fair. A stricter test on real mounts replaces the step that went. |
| The two stories of a survivor's unreadable log, which now set `give_up_after` | Weaker for the default, which no longer converges unaided. A new story demands that it keeps the data. |
| `TestLiarCanUndoAWriteButNotQuietly`, `TestMachineRestoredWithItsMemoryIsFoundOutOnlyByProof` | Stricter: they demanded a loss, and now the write must stay. |
| `TestAnEarlierReleasesBackupIsRestored` | Stricter. |
| The fixtures that now give a ticket | As strict, but they start a group as no installation on other machines does. |
| The simulator's last power cut, at `96e6f6d` | Up to 10 s more lenient, and only if clocks are unset or behind. Fair. |
| `TestLargestMarkFitsItsSlot`, unchanged | **Weaker,** since its mark has no handovers. With four it has 2,951 bytes of 3,072, so it still fits. |

## Arguments

| Page in `journal/impossible` | Verdict |
| --- | --- |
| A forged log that could be true | Holds while all replicas share one secret. With a key for each seat, one forger could not certify the later epoch, so that half follows from the design. |
| A founder that hears no later member | Holds. It does not cover the founder above, which was in reach. |
| A machine that goes back without a trace | Both pairs of runs hold, but the limit that cites them is wider. The guest whose peer had restarted had a trace: its wall clock had fallen 9 s behind. A holder can also return without its seal. |
| A survivor cannot tell which of its entries were confirmed | Holds. |
| A write with no copy in reach | Holds. |
| An epoch that nobody remembers gave up nothing | Holds. |
| Page on a loss that nobody saw | Holds. |
| Stamps rise with no record and wrong clocks | Holds, and names the parts that are choices. |

## Not reached, and leads

- The rules for clocks and stamps, from `8f8061f` on, were not attacked. Only their tests and arguments were read.
- The refusal of forged logs and the handovers were read, and ran under the loads, but no fault was aimed at them. No upgrade to format 5 was run.
- A follower that has a seal before its entry may refuse that entry until the next status. That would show as slow reads.
- A leap is forgiven if the resumed machine then hears nobody for as long as it had stood still.
- With read-only keys and a dead volume in `/etc/fstab`, a replica seems to wait for good, even while a majority serves.
- In one run under QEMU no epoch opened, though the holder was killed 3 s after the write. That did not repeat.
