# Late is not lost

**Problem.** On substation links with 1% loss, ten minutes of `grid` at 50,000 ops/s collapsed twice, for 40 and 80 s.
2% of the requests failed, and the leader changed. The load needs only 40 of each link's 100 Mbit/s.

**Reproducing it.** The simulator's links had no queues, and it took real TCP to see. So nine replicas ran on one busy machine, in
a network namespace, behind a small program that delayed, dropped and paced their packets. A fifth of the requests, five times as
large, gave the same bytes. Pausing two followers for a second began a collapse that lasted to the end of the run: p50 went from 75 ms
to 600. The traffic of each link showed why. **The leader's way in** was at 100 Mbit/s, where we had suspected its way out.

## Three loops

| what was done | why it fed on itself | now |
| --- | --- | --- |
| A maker sent the leader any batch again that was 200 ms old, and after a second sent it to all | Once the leader's queue was 200 ms long, everything came twice | It sends again only when the leader has taken nothing of its own for 200 ms, and only the start of its outbox |
| For one late batch a follower fetched whole records, eight runs at a time, the newest first | Nine makers' bytes for one maker's, from the leader, whose own batches were then late too | It asks when its log has stopped, for the makers that stopped it, oldest first, one question at a time (`core/late.go`) |
| A batch that was given up took the outbox with it, and their numbers were used again | The leader ordered the old ones. The new ones waited 3 s, and took the outbox with them | A batch that has lost its number fails at once, and alone |

The rule in all three: on a reliable link, what is late is behind something. Only a stream that has *stopped* is a reason to act.
The third loop needed no thin link, only one outage of 3 s. A reader of the proof found it in the same hour.

| | before | after |
| --- | --- | --- |
| that machine: two followers paused for 1 s | never recovered | p99 of 663 ms for a second |
| all links at 30 Mbit/s for 3 s | never recovered | normal 2 s later; one election |
| nine virtual machines, 10 minutes, etcd's API | see above | none failed, p99 108, no election; the leader sent 24 MB of records, against about 500 |

`TestLinksThatWereFullClearAtOnce` gives the simulator such queues. The old code fails each of its three cases.

**Rejected.** Asking whoever has stored most, rather than the leader, was the first idea. It moves the load and keeps the loops.
Later I tried it for every late batch whose maker still speaks. That met a dead replica in some of 100 seeds of
[four followers](56-four-followers.md), so it holds only for large ones.

## Large batches

Loading values in requests of 230 KB over the same links showed the first loop again. Such a batch takes 150 ms to reach eight
peers, so a lane that is moving looks stopped. The waits now grow with size. Loading 70 MB through etcd's API had taken 14 s and five
elections; it took 9 s and one, with the window below, and 50 MB took 6 s and one without it.

The price: a batch over 32 KB that is really lost waits a second to be sent again.

**A window on the bytes of writes in flight** (`127bf68`, removed in `0c7a0de`) seemed the cure for an overload, since bytes that
are on a link cannot be called back. One run each, on the busy machine:

| | no window | 128 KB, doubling while writes are quick |
| --- | --- | --- |
| 50 MB in 230 KB requests, etcd's API | 6.1 s, one election | 7.3 s, one |
| the same through our own client | not done in 30 s; four | not done in 30 s; none |
| 4,000 ops/s of 20 KB values, more than the links carry | 1,228 served; two | 916 served; none |

It spares elections and serves less. It also lies on every write's way, and I had not measured it at the peak, so it is out.

## Still open

- **Our own client is worse on these links than a stock one.** Under loss its connections leave a replica that stalls, and gather
  by chance on a few. A replica with five of eighteen fills its way out. In ten minutes that made three slow spells of 5 to 11 s, and
  0.02% of the calls were refused by the client itself, as too many in flight. Nothing tells it that a replica's link is nearly full.
- Its bulk load of large requests does not finish there. I suspect the copies that it sends when it moves, but did not count them.
- Links that carry less than the load still cost elections, since pulses wait in the same queue.
- That machine is a poor witness. In two runs of the final code, at a load average of about 100 on 32 cores, most requests failed
  from the start. Little was fetched, so I blame the processors; with half that load it recovered as in the table.
- The runs on nine machines came before the change for large batches.
- Packets were of up to 60,000 bytes everywhere. With 1,500 the machine could not keep up, before or after, so that is not measured.

## A ring

When each replica reaches only two on either side, an audit saw writes stop for 2.4 s. I could not make the group stall: 14 ms at
most on one machine, before and after. But the four that cannot reach the leader took writes, and held them for 3 s, which would stop
a few callers that each wait for an answer. After 300 ms such a replica now passes requests to one that hears the leader.

**Since then.** The copies were indeed what kept our own client's bulk load from finishing.
[That, and its gathering, are mended](94-the-client-on-thin-links.md).
