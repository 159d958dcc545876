# A heartbeat says each thing once, and a peer that would ignore it gets no status

2027-01-08

**Problem.** Heartbeats grew by 13 to 20% after a group's first blackout, since eras, indexes and incarnations are small numbers only in epoch 1. A link that they nearly
filled was then full, and [a test had been changed to pass](../results/2027-01-08-the-changed-tests.md).

**How we knew.** We counted an idle link in the simulator. A heartbeat had 165 bytes, and 185 after a blackout. Each fourth had a status, and then 1,216 and 1,350 bytes.
It named one ballot ten times, one hash seven times, and one certificate three times.

**Options.**

| option | idle bytes a second, from one peer | verdict |
| --- | --- | --- |
| as before | 17,100 in epoch 1, and 19,000 later | |
| Say each thing once within a heartbeat | 9,200 and 9,500 | **chosen** |
| Send only what has changed since the last heartbeat | perhaps 1,500 | Not built. It needs a table at each end of each link, which can rot, and a channel that loses and reorders nothing. Under load it would save about 60 bytes of 330, with the packet's headers (estimate). |

**Choice.** In a heartbeat, a ballot, a hash or a set of signatures that is zero or has come before takes one byte, and the best entry is left out if it is the tip.
Incarnations, eras and indexes have their full width from the start. That wastes 17 bytes in epoch 1, and buys a size that does not depend on the epoch. The 3% that remain are the
record of the roll call, until the next entry. What is stored or signed has the same bytes as before.

**Wrong guesses.** That this would make the test pass. It cuts the link to six fifths of the idle heartbeats, whatever their size, and still failed on one seed in ten. During a roll call the promise
differs from the head, so less is said twice, and heartbeats are a fifth longer than when idle. The link was full for as long as the roll call lasted, and the roll call needed the link.

We could have spelled the promise out always, and passed. That would have helped no real link. But a replica ignores any heartbeat whose echo is a second old, and the round trip is the same from both ends.
So a sender whose peer's echoes are late leaves the status out. That halves the traffic exactly when it is of no use.

| seeds that fail, of 10 | after a blackout |
| --- | --- |
| neither change, as an independent reader found | 3 |
| brief heartbeats alone | 1 |
| no status to a late peer, alone | 0 |
| both | 0 |

So it is the second rule that mends the test, and the first that halves what a link needs.

## What else changed

- The story no longer guarded [the limit on relayed votes](../bugs/relayed-votes-kept-a-thin-link-full.md). Without that limit the queue now clears too, only 1 to 4 s later.
  `TestRelayedVotesLeaveAThinLinkAShortQueue` guards it, and fails on 10 seeds of 10 without it.
- On a link that heartbeats overfill, the queue used to grow without end. It now stays near one second, and the replica serves at some moments and not at others. The known bug's test also demands a short queue, so that it does not pass by chance.

## Gain

On the rig, with both changes, nine idle replicas with one lease took 320 and 329 kB/s each, against 392 and 404. Five at 3,000 ops/s sent each other 1,048 to 1,150 bytes for an operation, against 1,133 to 1,245.
Their CPU did not change by more than the noise of a very busy machine.
