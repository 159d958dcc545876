# Revert undid confirmed writes, or left the mistake

2027-01-10

**How it showed.** A tester of the operator's tools and a tester who followed the manual found four faults, each with exit status 0.
- Without `--until`, it overwrote 16 to 24 writes that were confirmed while it read the mirror.
- Interrupted, and run again as it advised, it undid the writes between its two runs.
- After the mirror had stalled for 5 s, it left a mistake in place and named no key, or wrote an older value than that of `--to`.
- It brought back a key that had been written and deleted again after `--until`.

**Cause.** Its ends were times. "Now" was whenever it came to read the group, and any cut of the last 15 s stood for a time. It compared states, which do not show a key that came and went.

**Fix.** Both ends are stamps. The default for `--until` is the stamp of the command's first answer, and its advice gives stamps.
A time stands for two: the last cut by then, and the first that was asked for after it. A key that changed between those is listed as `unsure`, and nothing is written until the operator has chosen a stamp.
What changed there, and what has been deleted since `--until`, comes from the group's history, or from the mirror's pieces where that is compacted. A gap in both makes the command fail for the keys that it concerns.

No guard tells a missing key from one that has just come and gone. So after each transaction that creates keys, it reads the history up to there, and deletes such a key again.
If the group's first answer takes over a second, as in an overload, the command's start is treated as a time.

A tester then broke the first version of this fix. It passed over the endings of large leases in the mirror's pieces, on the wrong guess that such keys are left alone anyway. But a key may get its lease after `--to`,
and it created 50 that had. It now follows each key's lease through the pieces, and calls a key unsure that has gone with no trace.

**What was not chosen.**
- Comparing the states at all four cuts reads the whole mirror four times, and still misses a key that came and went.
- Using only the mirror's pieces misses the last half second, and a deletion in a piece has no index of its own.
- Putting the certain keys back before refusing would leave a plan half applied while the operator chooses. It does so only for a gap, which no choice mends.

**Test.** `TestRevertLeavesWhatIsWrittenWhileItRuns`, `TestRevertThatIsCutShortGivesItsStartAsItsEnd`, `TestRevertGuessesNothingOfTheTimeInWhichTheMirrorStalled`,
`TestRevertBringsBackNoKeyThatCameAndWentAfterItsEnd`, `TestRevertBringsBackNoKeyThatALargeLeaseTookAfterItsEnd` and `TestRevertFailsForAKeyOfWhichNoHistoryTells`.

**Cost.** On a prefix that is written all the time, a revert by times takes two runs. Each transaction that creates keys is followed by a read.
The earlier tests of `revert` wrote right after the times that they gave, and now leave a cut in between.
