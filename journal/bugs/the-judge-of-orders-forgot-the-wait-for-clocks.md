# The simulator's judge of orders forgot the wait for clocks

2027-01-09

**How it showed.** A campaign failed at a65cdec4, on seed 39832305391530, with "the group is in doubt despite an order". One of three replicas was dead. The other two had clocks that read 1970, and booted while the operator's order stood.

**Cause.** The judge was wrong. While the clocks are unset, [no epoch opens until 10 s after a start](an-epoch-opened-ahead-of-the-clocks.md), and an order says who is dead, not what time it is. The judge gave up 8 s after the last fault.
Left to run, the group obeyed 1.1 s later and passed every other check. `keelhaul go-on` itself waits for ten minutes.

**Fix.** If the clocks call for that wait, the judge asks for a leader within 13 s of the last fault: the 10 s, and the 3 s that it gives any doubt. With other clocks its limit is as before. The replicas are unchanged, since an order that cut the wait short could open a lower epoch.

**Test.** `TestTheJudgeOfOrdersAllowsOnlyForTheWaitForClocks`. It also shows that the judge refuses a group that obeys after 9 s on right clocks, or after 14 s on unset ones.
