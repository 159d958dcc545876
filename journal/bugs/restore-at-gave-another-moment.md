# `restore --at` gave another moment

2027-01-10

**How it showed.** Testers of the operator's tools named a time that `--keep` had dropped, and got the state from before an old loss. A time in the future gave the last cut, and a local time that occurs twice could give the later.
All replaced the group, and exited 0. One also read that a cut bears the time of its storing, so a mirror that is paused with a reply in hand calls old content fresh.

**Cause.** The reader took the last cut by the time, however old, and the command only warned. Go's parser silently picks one of two local times.

**Fix.** A label says when its piece was asked for. A cut stands for the 2 s after that, and no time is served by any other. An idle mirror stores its last unchanged cut before the next change, and when it stops, so that the rule holds after a quiet spell.
Future, repeated and skipped times are refused.

**Test.** `TestATimeThatNoCutStandsForIsRefused`, `TestACutThatArrivesLateIsNotTakenForFresh`, `TestAnIdleGroupHasACutForEveryTime`, `TestALocalTimeThatIsRepeatedOrSkippedIsRefused`, `TestAMirrorIsRestoredAtATime`.

**Cost.** `--at 0s` no longer means "the later side" once a mirror has been silent for 15 s. The refusal names the time to give.
