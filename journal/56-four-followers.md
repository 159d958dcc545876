# Four followers die, and the fifth asks one of them

**Problem.** Killing four followers stalled writes for 247 ms, against a target of 50. The leader did not change.

**Cause.** A replica that dies while sending a batch leaves it with the leader and not with everybody. With a bare
majority left, one survivor that lacks it stops the group. That one waited two ticks, and then asked a replica whose word
showed that it had the entry. The dead had said so too, and look live for 150 ms. If it chose one of them, it asked again
after 200 ms. `TestFourFollowersDieWhileOneSendsABatch` stalled for 236 to 262 ms in 8 of 12 seeds of the old code.

| whom to ask | in the simulator | on nine machines, at the peak |
| --- | --- | --- |
| one that has spoken since the newest entry | 2 of 30 seeds stalled | killed: 57 and 26 ms; cut off: 394 |
| the leader (chosen) | none of 100 | killed: 20; cut off: 32 |

The leader has every new entry, and if it is gone too, a fetch is not what the group waits for. It is asked only first,
and only for a new entry, so a replica that is far behind does not load its link.

**What that may have cost.** With 1% loss a maker often falls silent for two ticks. In ten minutes on such links, at
100 Mbit/s, the two replicas that led sent about 500 MB of records each and the others about 110. The group fell behind
twice, links from the leader timed out, and it was replaced once. No run without the rule was as long, so this is not proved.
Asking whoever has stored most, and the leader only failing that, ran for two minutes with no failure and 3 MB of records
from the leader. But the long run's first 100 s were as good, and this stalls in 1 of the test's 100 seeds. It is not in.
[The causes](75-late-is-not-lost.md) turned out to be three, and this was part of one.

**Sooner.** Two ticks are most of the 50 ms. So the fetch also goes once four more entries have come, if no majority has
this one and its maker has been silent since. That rule did nothing at first, since the next case of a `switch` waited all
the same; a reader found that, and no test had. I have not measured what it gives by itself.

Under a [hub](50-hub.md) small batches travel with their entries, and none of this arises.

**Wrong guess.** I thought that having been heard lately was enough. A cut closes one link after another, and a replica
that spoke a millisecond ago may be behind it now.

**A stall is not a wait.** The longest time without any acknowledgement understates a change of leader, since replicas
that lag go on answering for older entries: a paused leader showed as 82 ms, though nobody suspects it for 125. The
slowest requests of that run waited over 200.
