# A far gateway keeps a second link warm

2027-01-10

**Problem.** Over a path of 600 ms, a gateway took 1.7 s to give up a silent replica, and three round trips to connect to another. The requests in hand failed.

**How we knew.** When its replica stopped, 80 of 200 controllers connected again, and a dispatch took 8.1 s.

**Options.**

| option | verdict |
| --- | --- |
| Add round trips to the 3.5 s of a request | Not built. Clients give up after 5 s anyway, and the move would be as slow. |
| A second link with ten beats a second | About 16 kbit/s, by estimate, which a thin link cannot spare. |
| A second link that beats once in a round trip and 250 ms | Chosen, from a round trip of 250 ms. A nearer gateway connects quickly enough. |
| Trust a look at the revocations for longer when far | Not built. It would save each request about 170 ms, but `cert revoke` would have to wait for the farthest gateway. |

**Choice.** The third, with [renewals that are tried again](../bugs/a-cut-off-gateway-left-its-watches-silent.md). Streams also wait three round trips longer before an outage ends them.

**Wrong guesses.** That every timeout would have to grow with the round trip. With the link warm, a read that is in hand ends after 2.4 s.

Single runs on a busy machine, with TLS, nine replicas, and a proxy that delays the link:

| | before | after |
| --- | --- | --- |
| its replica stops: controllers that connected again, of 200 | 80 | 0 |
| the slowest dispatch | 8.1 s | 3.4 s |
| fifty idle controllers, both ways, with 66 bytes for each packet: 600 ms, with the warm link | | 66 kbit/s |
| the same over 10 ms, with none | | 59 kbit/s |

**What is left.** If the warm link's replica fails too, the move is as slow as before, and reads and writes in hand are refused.
