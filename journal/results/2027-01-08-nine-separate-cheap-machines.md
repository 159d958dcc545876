# Nine separate cheap machines

2027-01-08

**The question.** On one machine of 32 cores, nine replicas serve `grid` at 50,000 ops/s with a p99 of 83 ms, and take a write 7 s after a power cut. That rig carries packets on
cores of its own, its disks share one device, and its power cut keeps the writes that were not synced. On separate virtual machines the network takes a replica's own cores, and `ad3443f`
failed 54% of that load there. Does the group serve it all, within 200 ms? And does it lose nothing, and write within 10 s, when a power cut really drops what was not synced?

Only separate machines can say. The least that answers it is nine of two cores, and five of four for the load.

**The method.** AMD EPYC virtual machines, whose traffic passes through tunnels on their own cores; speeds differ from one set of machines to the next. 2 GB were loaded, and then the caps of *cheap* were set.
20,000 stock clients each had a TLS connection and a certificate. Each row is one run, of 25 to 40 s. No answer was wrong in any.

## The first attempt, at `d123e5f`: both targets were missed

| offered | change | served | failed | p50, ms |
| --- | --- | --- | --- | --- |
| 50,000 | none | 37,700 | 24% | 266 |
| 35,000 | none | 33,600 | 4% | 98 |
| 50,000 | rounds of up to 16 ms | 34,600 | 31% | 283 |
| 50,000 | rounds of 20 ms; clients polled every 8 ms, and peers every 4 | 35,900 | 28% | 270 |
| 50,000 | 32, 12 and 6 ms | 36,800 | 26% | 242 |
| 50,000 | 20, 8 and 4 ms; refuse at 900 ms and not at 200 | 24,500 | 51% | |
| 50,000 | that, and clients send each request once | 48,600 | 2.7% | 414 |

Of a machine's two cores, Keelhaul took 0.7, the tunnels 0.55 and the kernel's work on packets 0.13. The host took 0.3, and from some machines up to 0.8. So a replica has less than one core.
In the last row, its state machine had 0.29 of a core, its checkpointer 0.26, its clients 0.09 (it had lost half of them to others) and its node 0.05.

**We guessed wrong that longer rounds would help.** They had helped the prototype. But peers now make only 1,000 packets a second each way. Clients make two each way for a call, and so eleven times as many.
What hurts is a loop: a slow or refused call is sent again, which costs packets, which cost the cores. Replicas that lagged sent their clients to the rest, which then lagged. The leader changed several times, though none was better off.
The kernel sent a third of one repair connection's bytes twice.

**A power cut of all nine,** at 30,000 ops/s and after ten minutes of load, dropped the writes that were not synced. The roll call ended 2.4 s after the start. Replay then took 13 s, and 23 s on the slowest machine, so the first write came after 15.5 s.
The group served a third of the load for the 40 s that remained. A replica was still warming 110 s after its start, having read 3.8 GB of its 4 GB of files.

## The second attempt

Since then the checkpointer has become cheaper and gives way to requests, the limit bears a long queue, and cold chunks are read abreast. One machine cannot imitate what a packet costs here. Is that enough?

It was not. This was `ee6fd5e` with the new limit, on another set of machines, whose cores were shared out as before.

| offered | served | failed | p50 and p99, ms |
| --- | --- | --- | --- |
| 50,000, for 60 s | 42,000 | 16% | 207 |
| 50,000, each sent once | 48,900 | 2.3% | 147 |
| 40,000 | 39,900 | 0.01% | 112, 414 |

The checkpointer took 0.08 of a core, and the leader never changed. A sync of the log took 1.8 ms on average. The tunnels took 0.40 of a core at 5,000 packets a second and 0.55 at 17,000, so most of their cost does not follow the load.
The group is at its limit at about 50,000. Once waits near 300 ms, clients send 18% of their calls twice, and those copies push it over.

**The power cut was worse,** since 50,000 ops/s were on offer and not 30,000. The first write came after 21 s, and a fifth of the load was served for the 53 s that remained. The cores were full throughout.
The disk read at its limit for 35 s, and then at a fifth of that until the load ended.

## The storm after a power cut

**The question.** Each replica then gets twice the calls that are offered, and one worker was replaced, probably for a slow probe. One machine does not show that. Do the copies come from a clients' loop that is behind,
from requests that wait for a look at the revocations, where no limit counts them, or from laggards that invite every retry? A port that is refusing thousands of calls no longer counts as hung.

It is mostly the loop. It gets a fifth of a core, so 256 sockets took it up to 400 ms, and no limit saw that. Replicas answered two or three times what their clients were served: the rest went to copies.
And each spurt of answers raised the bar for an overload, and ended it. Each row is one power cut at 2 GB and 50,000 ops/s, on one set of machines, which served about 33,000 when warm ("frontend: try several cures for a storm of copies").

| | calls a second at a replica, 20 s after the start (4,200 are offered) | served from then on | a failure took, p50 |
| --- | --- | --- | --- |
| before, on another set | about 11,000 | 3,000 to 20,000 | 1,835 ms |
| held requests count; cold laggards invite few retries; a stuck delay is at most 100 ms; fresh sockets are read first | 10,000 | 16,000 | 541 |
| that without fresh sockets first; the choice; late answers count as refusals; no longer queue while cold | 4,500 | 20,000 | 40 |
| **the choice:** held requests count, the bar follows a slow mean, and the limit shrinks as the wait and the loop's lap pass 200 ms | 4,500 | 22,000 | 111 |

So the storm ends, and no worker was replaced. **Four fifths of the load are still not served,** and the first write came 12 to 15 s after the cut. We guessed wrong that reading fresh sockets first would be enough.
Once warm, the last build served about 35,000, with limits of only 130 to 600. It cut from 110 ms on when warm, which we then changed to 200 without another run there.
We also made held requests count only in an overload, or a replica that is cut off would give final refusals.

## What holds a warm group back?

**The question.** A sixth to a third of 50,000 ops/s still fail, though the replicas have some idle time. Does the limit throttle a jittery group? Or do the cores go to something that we could spare:
wake-ups, short rounds, bare acknowledgements, the kernel's pacing, or background work? Packets and wake-ups cost several times less on one machine, so it cannot say. One build tries each cure in turn.

**A second question.** Nine cures together served all 50,000 for a minute, but turns of 8 s were too noisy to say which of them did it. Which ones matter, when short turns draw them at random? And what ends an overload sooner?

It is the cores, and not the limit. [Wake up less while the cores are short](../speed/thrift-when-cores-are-short.md) has each cure's gain.

## The final program

**The question.** With the cures that were kept, does the group serve 50,000 ops/s for a minute, three times, within 200 ms? If not, what does it serve with none failed? How does `ad3443f` do on the same machines, and what follows a power cut?

**Both targets are still missed.** This was `84c85e6`, on one set of machines, in this order. Each run took 60 s, and no answer was wrong. There was no time to take turns with `ad3443f`, or to try rates between these.

| program | offered | served | failed | p50, p99 and p99.9, ms |
| --- | --- | --- | --- | --- |
| `84c85e6` | 50,000 | 50,000 | **none** | 139, 401, 557 |
| | 50,000 | 49,900 | **none** | 150, 418, 565 |
| | 50,000 | 47,100 | **6.0%** | 143 |
| | 40,000 | 39,900 | none | 88, 223, 340 |
| `ad3443f` | 50,000 | 9,800 | 80% | |

In the first run Keelhaul took 0.63 to 0.82 of a core, the tunnels 0.44 to 0.53, the kernel's work on packets 0.11, and the host up to 0.3. All nine replicas were thrifty.
The third run fell to 33,000 after 15 s, and took half a minute to come back. So 50,000 is the very limit of this set. A slower set failed a quarter of it with the same cures.

**A power cut of all nine** came 11 s into a fourth run at 50,000, which had already fallen to 31,000 for a moment. No write was acknowledged for 15.5 s. The fifth replica served 12.0 s after its start, and the last after 22.6.
The group served about 19,000 ops/s after 30 s, and from 14,000 to 33,000 until the run ended, 58 s after the cut. No lease was lost, and no answer was wrong.
