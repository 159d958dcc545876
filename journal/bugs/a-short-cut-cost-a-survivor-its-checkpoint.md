# A short cut cost a survivor its checkpoint

2027-01-06

**How it showed.** An independent tester of [the fix for early survivors](an-early-survivor-gave-up-its-log-too-soon.md) cut such a survivor off for 1.5 s, while a wiped majority waited for it.
The new epoch had no keys. Before that fix it had the checkpoint's 30,818.

**Cause.** The survivor began its 9 s again when it heard the majority again. The majority's wait had gone on.

**Fix.** The survivor's count goes on too, unless the majority has been away for 10 s.

**Test.** `TestAShortCutDoesNotCostTheCheckpointOfASurvivorWhoseLogCannotBeRead` in `internal/lab/sim`.
