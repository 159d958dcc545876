# Two reserves overtook each other

2027-01-10

**How it showed.** A tester of the operator's tools made two reserves for one group, and restored both. Each served, and whichever had last opened an epoch had the higher tokens. `retire` would stop neither.

**Cause.** A reserve's succession was that of its group plus one, so both had the same.

**Fix.** The group's directory numbers its reserves. The later one leads the other by 30 days, so clients and gateways that meet both end up there, fences hold, and `retire` stops the other.
A reserve refuses the copy of a later one, whose gateways would never come to it. The latest reserve keeps its number if it is made again at the same address, so rehearsals do not use the 255 up.
A second tester found that a reserve of an earlier program, which left no record, tied with the next. So a directory of such a program skips one number.

**Both still serve** until one is retired, as an old site does. To refuse the second takeover, it would have to hear from the first reserve. But a second reserve is used when the first is silent, and one that is cut off looks like one that is lost.
To wait for it would make the second reserve useless, and the mirror is no judge either, since each site may have its own copy.

**Test.** `TestOfTwoReservesThatTakeOverTheLaterOutranksTheOther`.

**Cost.** A file in `authority/`. Two copies of the directory can still give the same number.

**A second reader** agreed for a first reserve that is silent. But one that answers could be asked by a takeover with `--dir`, which has its address; that is not built. And the lead of the later one's stamps [lasts only 30 days](an-old-site-outranks-its-reserve-after-30-days.md).
