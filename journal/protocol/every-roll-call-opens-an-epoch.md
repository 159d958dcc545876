# Every roll call opens an epoch

2027-01-08

**Problem.** A confirmed write could be lost in silence. A roll call takes the best log of all seats, which has every
write while only a minority is damaged. If all the holders of a write came back on old or empty disks, the roll call
went on without it, in the same epoch, and gave its revision to the next write.

**How we knew.** It was a known limit, marked as one that no design can avoid. Five old disks hold the same bytes as an
honest blackout, so the loss is indeed forced. An independent tester pointed out that the silence is not, and showed on
real processes a guard on a lost revision passing on another client's value.

**Options.** (1) Keep guessing. We counted how long the group had waited for seats that then came back empty, and opened
an epoch after 15 s of it, which was 4 s for four seats. That had needed three repairs, and missed old disks altogether.
(2) Let the index jump, with no epoch. That tells guards and watches, but not a client that puts and then gets. (3) Open
an epoch only if some seat is blank. That misses five old disks. (4) Open an epoch at every roll call. Only the first and
the last were built.

**Choice.** The fourth. Nothing tells the two blackouts apart, so whatever announces every loss must speak at every
blackout. The record is marked as a roll call's, the history stays, and no alert pages for it. Killing processes needs no
roll call, and opens no epoch. The guess and its counts in the mark are gone.

**Wrong guesses.** We took the roll call for a reset that needs no thought of its own. Each rule below comes from a way in
which it is not.

## The rules

- **It asks for an era with round 1.** Round 0 licenses a reset, so each replica grants it only on its own judgement. In
  a star the leaves never hear all seats, and a trial with round 0 never served after a blackout. Elections now begin at
  round 2. The trial used round 2^32, which needs no such shift, but costs four bytes in each ballot of each heartbeat.
- **A replica grants any era up to its clock.** A reset's era must be within 2 s of the granter's median. A leaf's median is
  of two clocks, and a slow hub would have had its leaves refuse for ever. The candidate has heard all clocks, so only the
  upper bound is needed, against a corrupt candidate.
- **It waits for the next second.** The first version took the present one. A new test that put old disks back 300 ms after
  a blackout got the same epoch and the same revisions again: the very loss that was to be announced. Blank replicas
  [listen for a second](an-era-waits-for-the-clock.md), but a replica with a mark does not.
- **It vouches only for the highest seal.** The log's last entries may be a deposed leader's.
- **It starts no lineage,** or a replica that was merely behind would count as damaged. Nor does such a replica's seal of an
  earlier epoch make the record vouch for nothing, if that seal is on the log.
- **A seal on an entry that no log has makes it a reset.** The trial lacked this. The new epoch would have spent the proof,
  and a loss that was proven would have passed for an ordinary blackout, with no alert and nothing set aside.
- **A new group's first roll call opens none.** So disks that all go back to the bytes which `init` wrote are a new group.

## The judges came first

An epoch excuses loss, so the simulator would have stopped noticing a roll call that loses a write. It now judges the
clients' history a second time, as if no roll call had opened an epoch, unless the run has taken a majority back in time.
That also holds for the power cut that ends every run. In the class that rolls all disks back, the clients no longer
present their seal, so the epoch alone must announce the loss. The mutants `c1` to `c3` and `cb` break these rules.

## Cost

| nine simulated replicas | before | after |
| --- | --- | --- |
| from the last start to service, 40 seeds: least, median, most | 0.10, 0.15, 0.20 s | 0.10, 0.60, 1.05 s |
| idle heartbeats from each peer, after a blackout | 17 kB/s | 19 to 21 kB/s |

The first is the wait for the next second. It overlaps with reading the disks, which takes the simulator no time. The
second is the longer numbers of any epoch but the first. The test of a link that heartbeats fill to five sixths failed on
one seed of three, since its link had been measured in epoch 1. It now measures after a first blackout.

**Since then.** [Heartbeats no longer grow](../speed/a-heartbeat-says-each-thing-once.md), and the test has its first form again.

A power cut gives up a restore that is under way. Each blackout reads the clocks, so a majority of wrong clocks can
put the epoch in the future, as it can a reset's. A group of one opens an epoch at each boot.
