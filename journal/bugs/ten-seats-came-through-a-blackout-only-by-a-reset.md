# Ten seats came through a blackout only by a reset

2027-01-09

**How it showed.** A tester followed the manual's advice, chose ten seats, and cut the power with one machine left dead. The group served after 17 s, but in a reset's epoch, which ends every watch and pages.

**Cause.** Nine of ten go on by a precaution. That was marked as a roll call only after an operator's order, since with a lowered `old_disks` a minority can hide a write from it. With the default it takes a majority, as in any roll call.

**Fix.** A precaution is marked as a roll call whenever it would take more than a minority of old disks to hide a write. It still starts a lineage, so the machine that was away sets aside anything more that it has.

**Test.** `TestTenOutliveABlackoutThatKillsOne`, whose checker now stays strict, `TestTenOutliveAnUnwarnedBlackoutThatKillsOne` on real processes, and the mutant `ci`.
