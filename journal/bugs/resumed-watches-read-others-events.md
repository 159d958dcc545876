# Resumed watches of scattered keys read most others' events too

2027-01-10

**How it showed.** After a burst that changed all 200,000 setpoints, controllers connected again to their gateways, which then read history for tens of seconds. It was found in profiles from separate machines.

**Cause.** A read names its keys in at most 256 KiB, which is some 4,000 of them. Beyond that it merges neighbours into ranges. A gateway watches a twelfth of the keys, so its ranges held most of the rest.
The second reader, which is for large revisions, also looked at every waiting watcher ten times a second, though it had no work. That was over a third of the readers' time.

**Fix.** Once a read has brought over 256 events, each takes only the watchers that it can name exactly, furthest behind first, until none waits. To pass over a change costs a sixtieth of making its event, so a few more passes are cheap.
Merging stays for a short gap, where one read serves any number of watchers. Keys could have been compressed instead, but every replica would have to understand that.

**Test.** `TestWatchesOfScatteredKeysReadFewOfOthersEvents`. With 16,700 watches among 200,400 keys of 32 bytes, the same test made 119,095 events in 35 reads before, and 19,238 in 17 after.

**Cost.** If the watchers have nearly all the keys, history is passed over once for each 3,000 of them, for no gain.
