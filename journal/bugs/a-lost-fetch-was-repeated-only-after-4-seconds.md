# A lost fetch was repeated only after 4 seconds

2027-01-06

**How it showed.** A run of the simulator's fresh seeds: in seed 7000000007410 a follower said `serving`, and answered nothing, for over 3 s after a network that lost a fifth of its packets had healed.
It is the rest of [the fetch that waited for a peer that had gone](a-fetch-waited-for-a-peer-that-had-gone.md).

**Cause.** The wait for a fetch grows fourfold with each repeat, up to 4 s, so that repeats of a large reply do not fill a slow link. It grew just as far when a few kilobytes were missing, and the fetches had merely been lost.

**Fix.** The entries' weights say how many bytes of batches lie between the tip and a gap. If a peer has missed two heartbeats in a row within the last 4 s, the wait passes a second only as far as a link of 2.6 Mbit/s needs for them all.
On links that lose nothing, a late reply is still taken to be slow. A first try without that condition failed `TestSlowRefillDoesNotFetchTheSameRecordsAgainAndAgain`.

**Test.** `TestAReplicaWhoseFetchesWereLostSoonAsksAgain`. The seed passes too.

**Cost.** On an unsteady link that is slower than that, a fetch is repeated up to four times as often until the first large reply has shown how slow the link is. Only a gap within 1.3 MB of the tip, or of the last order of a checkpoint, is affected.
