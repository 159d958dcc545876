# Send again, or fetch, only when a stream has stopped

2027-01-04

**Problem.** On substation links with 1% loss, ten minutes of `grid` at 50,000 ops/s collapsed twice, for 40 and 80 s.
2% of the requests failed, and the leader changed. The load needs only 40 of each link's 100 Mbit/s.

**How we knew.** The simulator's links had no queues, so it took real TCP to see the cause. We reproduced the collapse
on one machine. Pausing two followers for a second took p50 from 75 ms to 600, until the end of the run. Each link's
traffic showed that **the leader's inbound link** was at 100 Mbit/s. Three feedback loops kept it there.

**Options.** (1) Fetch from the replica that has stored most, instead of the leader. That moves the load and keeps the
loops. (2) A window on the bytes of writes in flight. It spared elections, but served 916 ops/s of an overload against
1,228. (3) Break each loop by acting only on a stream that has stopped. Ten minutes on nine machines then had no failure
and no election, and a p99 of 108 ms.

**Choice.** The third. On a reliable link, a late message is queued behind something, and sending it again only
lengthens the queue.

**Wrong guesses.** We had suspected the leader's outbound link. Asking the replica that has stored most was our first
idea. The window seemed the cure for an overload, and was built and removed.

## How it was reproduced

Nine replicas ran on one busy machine, in a network namespace, behind a small program that delayed, dropped and paced
their packets. A fifth of the requests, each five times as large, gave the same bytes.

## Three loops

| what was done | why it fed on itself | now |
| --- | --- | --- |
| A batch's origin sent the leader again any batch that was 200 ms old, and after a second sent it to all | Once the leader's queue was 200 ms long, everything came twice | The origin sends again only when the leader has ordered none of its batches for 200 ms, and sends only the start of its outbox |
| For one late batch a follower fetched whole records, eight runs at a time, the newest first | It fetched nine origins' bytes for one origin's, from the leader, whose own batches were then late too | The follower asks when its log has stopped, for the origins that stopped it, oldest first, one request at a time (`core/late.go`) |
| Giving up one batch dropped the whole outbox, and the batches' numbers were used again | The leader ordered the old batches. The new ones waited 3 s, and dropped the outbox again | A batch that has lost its number fails at once, and alone |

The third loop needed no slow link, only one outage of 3 s. A reader of the proof found it in the same hour.

| | before | after |
| --- | --- | --- |
| the one busy machine: two followers paused for 1 s | never recovered | p99 of 663 ms for a second |
| all links at 30 Mbit/s for 3 s | never recovered | normal 2 s later; one election |
| nine virtual machines, 10 minutes, etcd's API | two collapses | none failed, p99 108, no election; the leader sent 24 MB of records, against about 500 |

`TestLinksThatWereFullClearAtOnce` gives the simulator's links such queues. The old code fails each of its three cases.

Later we tried the first option again, for every late batch whose origin is still heard. It chose a dead replica in some
of 100 seeds of [the test with four dead followers](ask-the-leader-for-a-missing-batch.md), so it is used only for large
batches.

## Large batches

Loading values in requests of 230 KB over the same links showed the first loop again. Such a batch takes 150 ms to reach
eight peers, so a connection that is moving looks stopped. The waits now grow with the batch's size. Loading 70 MB
through etcd's API had taken 14 s and five elections. Afterwards it took 9 s and one election with the window below, and
50 MB took 6 s and one election without the window. The price is that a batch over 32 KB that is really lost waits a
second to be sent again.

**The window on the bytes of writes in flight** (`127bf68`, removed in `0c7a0de`) was attractive because bytes that are
on a link cannot be called back. One run each, on the busy machine; the last figure in a cell counts elections:

| | no window | 128 KB, doubling while writes are quick |
| --- | --- | --- |
| 50 MB in 230 KB requests, etcd's API | 6.1 s, one election | 7.3 s, one |
| the same through our own client | not done in 30 s; four | not done in 30 s; none |
| 4,000 ops/s of 20 KB values, more than the links carry | 1,228 served; two | 916 served; none |

The window spares elections and serves less. It also lies on every write's path, and we had not measured it at the peak,
so it was removed.

## Still open

- **Our own client is worse on these links than a stock client.** Under loss its connections leave a replica that
  stalls, and gather by chance on a few replicas. A replica with five of the eighteen connections fills its outbound
  link. In ten minutes that made three slow spells of 5 to 11 s, and the client itself refused 0.02% of the calls as too
  many in flight. Nothing tells the client that a replica's link is nearly full.
- Our client's bulk load of large requests does not finish on these links. We suspect the copies that it sends when it
  moves to another replica, but did not count them.
- Links that carry less than the load still cost elections, since heartbeats wait in the same queue.
- The one machine gives poor evidence. In two runs of the final code, at a load average of about 100 on 32 cores, most
  requests failed from the start. Little was fetched, so we blame the processors. With half that load the group
  recovered as in the table.
- The runs on nine machines came before the change for large batches.
- Packets were of up to 60,000 bytes everywhere. With 1,500 the one machine could not keep up, before or after, so that
  size is not measured.

## A ring

When each replica reaches only two neighbours on either side, an independent test saw writes stop for 2.4 s. We could
not make the group stall: 14 ms at most on one machine, before and after. But the four replicas that cannot reach the
leader accepted writes and held them for 3 s, which would stop a few callers that each wait for an answer. After 300 ms
such a replica now forwards requests to a replica that hears the leader.

**Since then.** The copies were indeed what kept our own client's bulk load from finishing. [That, and the gathering of
its connections, are fixed](../clients/time-large-calls-apart-and-return-home-early.md).

**Since then.** One seed of 200,000 had a write take 255 ms on a healthy network. A heartbeat that was 3.8 s late made a follower echo an old beat, so
the leader ignored the follower's next heartbeat, and with it a batch. A batch is valid at any age, so the leader now takes it whatever the echo.
