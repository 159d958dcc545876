# An epoch opened ahead of the clocks, and old disks opened it again

2027-01-09

**How it showed.** It was a listed limit. We showed it on nine processes whose clocks were 9 s fast at one blackout, and then right. A write was confirmed at epoch 17994881747221,
index 3347217400005. The disks went back, and the group served epoch 17994881743742, index 3347217400000.

**Cause.** A candidate waited only a second for its clock to reach the era. It also took clocks that read 1970, as they do after each boot of a machine with no battery. Either way the era followed from the disks alone.

**Fix.** A candidate waits out a lead of up to 10 s. While the clocks are unset, it waits until 10 s after its start (`awaitsClock`). The same run now gives a higher epoch and index.
The wait is no longer because a roll call turns into a reset after 15 s, and a group must serve within 30 s. [The rest has no fix](../impossible/stamps-rise-with-no-record-and-wrong-clocks.md).

**Test.** `TestAShortLeadIsWaitedOutSoThatOldDisksOpenAHigherEpoch` and `TestNoEpochOpensOnClocksThatAreSetSoonAfterTheBoot`.

**Cost.** A group with no source of time serves 10 s later after each blackout. A restore takes up to 10 s longer if its backup is from clocks that are ahead.

**A limit was looser for a while.** The simulator's last power cut had 5 s, and was given this wait too. An independent tester judged that the old limit was not wrong, so it has its 5 s again.
If a wait is due, a run first has another cut, which gets that wait, and then sets its slow clocks. `TestAnEpochWaitsForWrongClocksNoLongerThanItMust` bounds the wait itself.
