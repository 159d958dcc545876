# One stall was taken for the group's own delay, and an overload never ended

2027-01-10

**How it showed.** While renewals were being given more room, one seed of `TestTheLoadComesBackFromAnyState` stayed at waits of 2 to 5 s, under 62% of the peak.

**Cause.** A batch that left when few calls waited was believed to show the delay with no queue. The first batch of a stall is such a one. The delay became 2 s, the budgets twice that, and clients' copies filled them.

**Fix.** Such batches raise the delay by at most an eighth of the time that passes, and no budget is over 3 s. In a drain, renewals' room does not depend on the delay.

**Test.** That seed, 76.
