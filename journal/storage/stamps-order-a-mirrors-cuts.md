# The group's stamps order a mirror's cuts, and a clock only labels them

2027-01-10

**Problem.** One machine's clock, and numbers that were unique on one disk, decided which cut a restore took and which files were dropped.

**How we knew.** Testers showed it with [a new disk](../bugs/a-copy-of-two-mirror-disks-restored-the-older.md), [a wrong clock](../bugs/one-wrong-clock-deleted-a-mirrors-history.md) and [times that no cut stood for](../bugs/restore-at-gave-another-moment.md).

**Options.**

| question | options | taken |
| --- | --- | --- |
| times that fall | clamp each to the last, so that one boot 400 days ahead spoils all later labels; keep what the clock showed | keep it. The reader looks for every place where a time lies just after a cut, and refuses if there are two. |
| naming such a cut | let an exact millisecond win, which a script hits once in 500 times by chance; its stamp | the stamp, as `--at EPOCH/INDEX` |
| a file's age | the group's clock, which may be wrong too; the time for which mirrors have run | that time, and the wall's too. Both must agree. |
| a clock that boots behind, into a gap, and shows no time twice | watch for its jump, which a restart hides; compare it with the group's | the group's, which audit trails already had. A cut at which the two differed by over 2 s stands only for its own exact time. |
| an idle spell | a label that says until when the last cut held; storing the last unchanged cut | storing it, which an orderly stop needs anyway |
| two runs in one folder | refuse; take them apart | apart, since such copies exist, and an old image of a disk makes one whatever the names |
| finding a time | read every label, 500,000 in three days; go by the names of files | names. Every frame is within a minute of its file's, and always was. |

**Choice.** Three more numbers in a label, and a random part in a folder's name. The files' format is otherwise the same, so an earlier program's are continued as they are.

**Wrong guesses.** Seeds found two. We ordered files of one stamp by their times even where their numbers were unique. And we took two cuts of one stamp for an idle spell of 15 s, though the clock had jumped between them.

We also first read the group's clock anew in each run of a request. A replica runs each read twice and compares, so every piece that took over a millisecond was refused as busy, and a mirror stalled for 15 s after a burst.
The tests' clocks stand still during a call, and only a script for `revert` showed it. `TestTheGroupsTimeMakesNoTwoRunsOfARequestDiffer` now does.

**What is left.** An old image, a wrong clock and an idle group together can make a mingled folder read as damaged. Nothing in the files can show whether an idle group changed in the 10 s after the very last cut. A cut each second would end that, for a write and a sync each second of every idle mirror.
The seeded test uses real files and tears their ends. It does not drop unsynced writes, as the simulated disk would.
