# A minority of slow clocks lowered the epoch

2027-01-06

**How it showed.** The review of consensus wiped five replicas while four were away, with three clocks at 1970. The new epoch and
its index were below the last.

**Cause.** With every counter gone, the era comes from the median of the clocks that are present. Three of nine are most of five.

**Fix.** The median leaves out readings from before the program was written. If the rest disagree, so that a minority of slow
clocks could have lowered the median, the group is in doubt until the absent return or the clocks are set, or it has waited
for longer than they differ. A second review showed that fast clocks could date an epoch ahead, so that a later one fell. So the
group also waits if they could have raised the median by over a minute.

**Test.** `TestMinorityOfSlowClocksDoesNotLowerTheEpoch` and `TestMinorityOfFastClocksDoesNotDateTheEpochAhead` in `internal/lab/sim`.

**Cost.** A wiped majority waits if its clocks differ by over 8 s and too few others are present to settle it. `give_up_after` ends
that wait too, on the median as before.
