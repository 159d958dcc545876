# A list of lost writes left out a restore

2027-01-09

**How it showed.** An independent tester of the operator's tools let an epoch lose a restore. `export --requests --after` printed only the later puts, and exited 0.

**Cause.** A restore's steps are not among a batch's writes, and nothing else looked for them.

**Fix.** The command fails if a record that it lists has such a step, and says that a backup has those keys.

**Test.** `TestAListOfWritesThatLacksARestoreFails`.

**Cost.** It also fails for a restore that was cut short, and changed nothing.

**A second tester** saw it fail just after a restore that was kept. The replay had not noted the index at which that epoch opened, and a copy of the last step follows it. Such a step now counts only before an epoch: `TestAListOfLostWritesFailsOnlyForARestoreThatWasLost`.
