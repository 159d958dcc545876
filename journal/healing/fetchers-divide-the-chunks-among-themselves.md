# Replicas that refill from one source divide the chunks among themselves, in one order

2027-01-05

**Problem.** Eight replicas that refill from one survivor, the *source*, should each fetch a different partition of the
chunks from it, and the rest from each other. When the source itself was slightly damaged, they took most of the data
from it instead, and missed the promise of 30 s.

**How we knew.** On nine 4-core virtual machines at 2 GB, with eight wiped and 300 bits flipped in the ninth's
checkpoint, there was no service for 48.5 s. Without the flips it had been 16.6. What finally showed the cause was to
reproduce the miss on one machine, and have each replica print its queues once a second.

**Options.** The three tables below have every version. Reading the source's files ahead took 60 s against 42. Always
asking the source first made it send over three copies. Pausing the source's walks took 25.4 and 21.3 s against 23.2.
Fixing four faults in how the eight divide the work took one machine from 37.9 s to 23.3 and 20.3, and what the source
sent from 9.7 GB to 3.1 and 3.0.

**Choice.** The four fixes. An outside check then passed on one machine under full load, with only 2 s to spare: 27.6 s.
**None of the four has been run on separate machines.**

**Wrong guesses.** Three. That the source was busy walking its tree again after each corrupt blob: a profile showed that
it was busy *serving*. That the source's cold disk was at fault: the disk was nearly idle. And then the source's one
thread and its walks, again. A profile shows who is busy. It does not show who is waiting, or why. For that, print the
queues.

## First attempt: telling the source from the other fetchers

A fetcher told the source from the other fetchers by whether that peer had ever lacked a blob. With one corrupt blob the
source had, so all eight asked it for the same partition. There was a second delay. Refusals counted for one second, but
a [salvage](../protocol/a-salvage-stops-replay-at-the-first-gap.md) kept its replica silent for several, so each salvage
put the group back to waiting.

| nine replicas on one machine, three cores each, files in memory; one run each | until all serve, s |
| --- | --- |
| as it was | 30.6; 36.4; 33.6 |
| a peer counts as a fetcher only if it has lacked more than it has sent, and refusals count for 7 s | 25.4 |
| and the salvage reads the chunks that are still in memory | 23.6 |

We thought that this settled it. **On nine machines it then took 54 s.**

## Second attempt: reading ahead

We had the source read all its files ahead (750882f, removed in 3048f2f). The refill got worse, which revealed a cause.
One late reply from the source sent the eight to each other too early. A refusal counted for the whole round, so within
a second each fetcher had been refused everything by all but the source.

| the fault alone, on nine 4-core virtual machines; one run each | until all serve, s | GB that the source sent |
| --- | --- | --- |
| after the first attempt | 42 (eight of them in 39) | over 4 |
| reading ahead | 60 | over 8 |
| another fetcher's refusal does not count while a replica is still on its own partition, and the scrubber yields to serving | 40, on slower machines | 4.9 |

In a test with a source that stalls, the last version took the source's work from 8.7 copies to 1.8. **But the 30 s was
still missed**, and on one machine it was no faster: 27 to 28 s from a cold disk, against 23 in one run before.

## The cause

With two cores for each replica and a cold disk, one machine took 38 s, much as nine had. The printed queues showed four
faults.

1. **One late reply cost the source three seconds.** The source was taken for silent, and avoided even after it had
   answered. Now a reply ends that.
2. **A fetcher that finished its own partition first believed every refusal.** One fetcher moved 386,000 chunks to "ask
   the source" within a second. Another fetcher's refusal now does not count for as long as there is a source and blobs
   keep coming.
3. **The partitions were in different orders.** Each replica lists chunks as their tree nodes arrive. One fetcher would
   wait for the chunks that another was to fetch last, and take nothing from that peer meanwhile. The lists are now
   sorted.
4. **The source had a partition of its own,** which nobody fetched first and all fetched last, from the source. Now only
   fetchers have a partition.

| on one machine, two cores each; every run | until all serve, s | GB that the source sent, of 2.3 |
| --- | --- | --- |
| before | 37.9 | 9.7 |
| 1 and 2 | 23.2 | 3.9 |
| and the source pauses its walks while it serves (77b17e8, removed in ff43ef2) | 25.4; 21.3 | 4.0; 4.3 |
| 1, 2 and 4 | 25.2; 22.8 | 4.0; 3.9 |
| 1, 2 and 3 | 21.8; 20.7 | 3.8; 3.6 |
| **all four** | 23.3; 20.3 | 3.1; 3.0 |

The gain in time is nearly all from the first two fixes. The others spare the source's link, which on one machine costs
nothing. Of the 20 s, the refill is now about half. The rest is starting, finding that blobs are gone, salvaging and
loading.

The fourth fix had a fault of its own, which we found after the outside check's 27.6 s. A replica divided the chunks
among the fetchers that it knew of *by then*, and with the source's files in memory that was three. The chunks are now
divided afresh whenever another fetcher turns up. In one run each with the queues printed, that took the source from
6.9 GB to 3.6, and the wait from 24.6 s to 21.5.
