# Attempts on disputed clocks and pledges

2027-01-09

An independent tester, a model, tried to break four changes: [the wait for disputed clocks](../bugs/a-slow-clock-on-an-old-disk-lowered-the-epoch.md), [pledges](../protocol/members-pledge-themselves-to-a-change.md),
[the last holder's history](../bugs/the-last-holder-of-a-lost-write-set-nothing-aside.md), and [the precaution that counts as a roll call](../bugs/ten-seats-came-through-a-blackout-only-by-a-reset.md).

## Finds

| what happened | outcome |
| --- | --- |
| [A damaged pledge stopped changes of members](../bugs/a-damaged-pledge-stopped-changes-of-members.md). | Mended. |
| The manual said that a rival manifest takes a majority's loss of its pledges. One lost pledge is enough, if only a bare majority gave any and the rest of it is away. | Open: the second command hears just what it would if there had been no first, and must work with members dead. It has an expected failure, and the manual now says so. |
| Landmarks hid the mutant `c4` in 4,000 seeds. | It has a story with no landmarks. Another 23 mutants, mostly of eras, indexes and clocks, were all caught. |

## What held

| where | what was tried | result |
| --- | --- | --- |
| simulator, 3 to 10 seats | 800 blackouts, warned or not, with dead seats, old disks, no landmarks, and orders or `give_up_after`. A minority of clocks was unset, 2 s to a day slow, or 2 minutes to a day fast. | No stamp fell, and each run's last write outlived the return of all. The 63 waits all lacked a majority of right clocks, and ended once those were set. |
| simulator, 4 to 10 seats | 400 outages with boots, kills and slow disks, after a write that a bare majority held. Holders were dead or on old disks. | The write was lost 189 times, only with every holder dead or old, and always announced. All 121 dead holders set it aside. |
| simulator, 4 to 6 seats | 672 removals and evictions, cut short among the pledges, with members away and all disks going back in between. | No rival, though pledges were split 44 times. All 300 groups then finished a change. |
| processes, 7 seats | 18 times, two copies of the authority removed different members at once. Both were killed at the first pledge, and all disks went back. | All 6 groups finished both changes, and kept the last write. |
| processes, 7 and 10 seats | Four blackouts with dead machines and one or three wrong clocks. | Three served with the clocks still wrong. With four of seven present, `go-on` said to set them. |
| processes | A group that `00e228b` had stored and changed: `add` and `replace`, each cut short by a blackout, and `evict`. | All finished. |

The tester also read each older test that these changes had edited, and found none looser than the new rules require.

## Not tried

- Clocks that are fast by under a minute. No dispute arises, so only landmarks guard the next epoch.
- Watches and locks through a precaution of ten seats that loses a write.
- A pledge that gives read errors. By the code, that member gives none until the file is deleted.

The new `member` command waits in vain for pledges from replicas that still run `00e228b`. Its message does not name that cause.
