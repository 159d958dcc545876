# Counts held up a warming replica

2027-01-10

**How it showed.** A tester of the core cut the power of a group with 2 GB on disks of 40 MiB/s, while 40 clients each asked once a second for the first key of a large prefix. Until the state was warm, a minute later,
17 of 96 reads of one hot key were answered. With single keys in place of the prefix, all were.

**Cause.** etcd's Range counts its whole range, whatever its limit. The gate parked it only for its first key. The count then read cold chunks on the state machine's goroutine until its 250 ms were over, and so did the next.

**Fix.** The gate refuses, as `warming`, a read that goes through all of a range of over about 30 MB. It does so at no cost to the state machine. A page that asks for no count passes, and so does a narrower range, which a few tries make warm.

To keep each chunk's count in the map would answer such a read. But no proof covers the map's numbers, and an answer must not rest on a hint.

**Test.** `TestOnlyAScanOfAVeryWideRangeIsRefusedWhileCold`.

**Cost.** Such a read is refused until the whole state is warm, even if its own range is warm sooner.

**What is left.** Reads of cold history have no such limit. The tester once saw ten watches that resumed from an old revision stall other requests for 1 to 2 s at a time.
