# Garbage took a replica past its bound on memory

2027-01-07

**How it showed.** `TestMemoryUnderAttack` failed in CI by chance, twice. A replica held 943 MiB against a bound of 920, and once 780 against 726. Both times one attack had just ended, and the next had begun.

**Cause.** Under these attacks some 300 MiB of requests and replies are alive at a collection. The replica then allowed a quarter as much again for garbage, and 60 MiB more. That limit stood until the next collection,
though the clients had gone, so the next attack could fill all of it. With a small state that left about 60 MiB of the bound, which one late collection used up.
This is what the collector's figures showed in the runs that came closest to the bound. We could not repeat the two failures themselves.

**Fix.** The quarter is only of what a collection has to scan, since that is what it costs. Bytes of values earn no room.
Two other rules were tried, and changed nothing for the better: no read while earlier replies are undelivered, and no large read while the collector is behind.

**Test.** `TestRepliesEarnNoRoomForGarbage`. `TestMemoryUnderAttack` is unchanged. We ran six of its attacks 20 times each against both programs, side by side on five overloaded cores of one machine.
The least that was left of the bound rose from 3 MiB to 116, and the median from 204 to 240.
An independent tester ran the whole test six times on each, half of them on a host that froze it, and the least margin rose only from 19 MiB to 37. Those figures are from before [a further change](a-replica-collected-without-pause-after-connections-closed.md).

**Cost.** More collections while clients hold over about 160 MiB in a replica with a small state: up to three times as many under large puts. Beside watches with keys of 100 KB, a quarter fewer small puts were served.

**Still open.** This is slack, and no guarantee: a collection that is late enough can still let garbage pass the bound. In 12 further runs of the test none failed, but in one, half-sent JSON came within 15 MiB, by a cause that we do not know.
