# A watch never caught up on a link that was nearly full

2027-01-10

**How it showed.** A tester of the slices filled over four fifths of 1 Mbit/s with changes, and cut the link for 4 s. The watch then stayed 4 to 7 s behind. In simulated time it did so from 70% on.

**Cause.** After a slow read of history the reader rests for up to a second, to spare the state machine. At a gateway the time was the link's. So each page left a second's more changes for the next,
and those that crossed during the rest were thrown away at the next gap.

**Fix.** A page of events that comes while a long call is crossing earns no rest, and does not change the effort.

| the changes' share of the link | the watch asks for previous values | before | after |
| --- | --- | --- | --- |
| 70% | no | 4 to 7 s behind, for good | current in 6 s |
| 85% | no | 4 to 9 s behind | current in 9 s |
| 70% | yes | not measured | current in 21 s, but in two runs of six still behind at 30 s |
| 85% | yes | not measured | 5 to 11 s behind, for good |

**Test.** `TestAWatchCatchesUpOnALinkThatIsNearlyFull`. In the tester's script the watch is now current after 20 s.

**Wrong guesses.** That the cause was the changes, which take half of the link from history until they leave a new gap. [Holding them back while the pages get shorter](../speed/hold-changes-back-while-history-shrinks.patch) did nothing alone.
With the fix it brought 85% over 600 ms from about 60 s to 36, and mended no further case, so it was left out.

**What is left.** The last two rows. There history is as large as the changes, and those that cross beside a page use up the link's spare room.
`TestKnownBugAWatchOfPreviousValuesStaysBehindOnALinkThatIsNearlyFull` shows it. The cure would be a watcher that keeps the changes behind a gap.
