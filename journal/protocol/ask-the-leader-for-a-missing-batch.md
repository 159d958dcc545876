# A follower asks the leader first for a missing batch

2027-01-04

**Problem.** Killing four followers stalled writes for 247 ms, against a target of 50, although the leader did not
change. A replica that dies while sending a batch leaves the batch with the leader but not with every follower. With a
bare majority left, one survivor that lacks the batch stops the group.

**How we knew.** `TestFourFollowersDieWhileOneSendsABatch` reproduced it: the old code stalled for 236 to 262 ms in 8 of
12 seeds. The survivor waited two ticks, and then asked a replica whose vote showed that it had the entry. The dead
replicas had sent such votes too, and look alive for 150 ms. If the survivor chose a dead replica, it asked again only
after 200 ms.

**Options.** (1) Ask a replica that has sent something since the newest entry. In the simulator 2 of 30 seeds stalled.
On nine machines at the peak, the stall was 57 and 26 ms with followers killed, and 394 with followers cut off. (2) Ask
the leader. None of 100 seeds stalled, and on nine machines the stall was 20 ms (killed) and 32 (cut off). (3) Ask the
replica that has stored most, and the leader only failing that. It stalls in 1 of the test's 100 seeds.

**Choice.** The leader. It has every new entry, and if it is gone too, the group is waiting for an election and not for
a fetch. The leader is asked only first, and only for a new entry, so a replica that is far behind does not load the
leader's link.

**Wrong guesses.** We thought that having heard from a replica lately was enough. But a partition closes one link after
another, and a replica that was heard a millisecond ago may be cut off now.

## What the rule may have cost

With 1% packet loss, a batch's origin often falls silent for two ticks. In ten minutes on such links, at 100 Mbit/s, the
two replicas that led sent about 500 MB of records each, and the others about 110. The group fell behind twice, links
from the leader timed out, and the leader was replaced once. No run without the rule was as long, so the rule's part is
not proved.

The third option ran for two minutes with no failure, and with 3 MB of records from the leader. But the long run's first
100 s were as good, so that option was not kept. The collapse turned out to have [three
causes](resend-only-when-a-stream-has-stopped.md), and this rule was part of one.

## Fetching sooner

Two ticks are most of the 50 ms. So the fetch also goes out once four more entries have come, if no majority has the
entry and the batch's origin has been silent since. That rule did nothing at first, because the next case of a `switch`
waited all the same. A reader found that, and no test had. We have not measured what the rule gives by itself.

While the leader is a [hub](../speed/relay-votes-through-the-leader.md), small batches travel with their entries, and
none of this arises.

## A stall is not a request's wait

The longest time without any acknowledgement understates a change of leader, because lagging replicas go on answering
for older entries. A paused leader showed as 82 ms, though no replica suspects it for 125. The slowest requests of that
run waited over 200.
