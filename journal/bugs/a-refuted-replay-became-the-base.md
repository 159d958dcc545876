# A replay that a seal had refuted became the base

2027-01-10

**How it showed.** In the trace of [another bug](a-salvaged-epoch-opened-on-a-savepoint.md), a majority sealed one state and then replayed to another. That must open an epoch, and did not.
A story with the same flip on two of three replicas then showed it in 4 runs of 10: a key that clients had seen missing came back within the epoch.

**Cause.** The first replay that contradicts a seal is only discarded, and the second raises the alarm. But the state machine runs on for some entries before it is loaded again. If one of those ordered a checkpoint,
the replica signed for it. A majority did, so that became the base, and the second replay began beyond the seal.

**Fix.** A replica signs for no checkpoint of a state that it has discarded.

**Test.** `TestAReplayThatASealRefutesMakesNoBase`, which catches the mutant `vn`.

**Wrong guess.** That the replay had passed the sealed entry between two reports. Every entry has its own.
