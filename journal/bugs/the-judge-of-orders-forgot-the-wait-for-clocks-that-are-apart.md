# The judge of orders forgot the wait for clocks that are apart

2027-01-10

**How it showed.** A developer's seed failed on a commit that never landed. The clocks were 6.6 s apart, the group opened its epoch 8.3 s after the order, and the judge allowed 8 s.

**Cause.** The judge was wrong. By [Lemma 9](../../spec/CONVERGENCE.md) no epoch opens until a majority is ahead of the median by at most four fifths of the time waited, and 6.6 s is four fifths of 8.25 s.
Without that wait a slow clock could open an epoch below a forgotten one, as the mutant `gd` shows. The group says that its clocks are disputed only if the wait would outlast the grace of 10 s,
and the judge excused only a group that said so. So it failed every gap from about 6.4 to 8 s.

**Fix.** The judge works out that wait from the true clocks, and allows it beside its usual 3 s. With clocks that agree it is as strict as it was.

**Test.** `TestJudgeOfOrdersAllowsTheWaitForClocksThatAreApart`. In two of its cases the order comes late, and the judge must still fail the group.

**Wrong guess.** That the judge had only looked in the moment between the dispute's end and the election. A story that swept the gap failed for each one that was tried above 6.3 s.
