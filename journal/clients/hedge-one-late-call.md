# The client hedges one late call, not every late call

2027-01-04

**Problem.** A client must get past a paused, slow or cut-off replica in tens of milliseconds. But to a client, an
election looks just like a paused replica, and 20,000 clients that all react to an election can do more harm than the
election did.

**How we knew.** We measured the first version against stand-in servers. With 1,000 clients, an election of 0.3 s caused
7,963 new connections and a longest wait of 1,886 ms.

**Options.** (1) Copy every late call. That doubles the load just when the group is weakest, so we never built it. (2)
Copy one late call, the *scout*, to another replica: the first version. (3) The same, but a replica that is only waiting
says so. The same election then caused 0 new connections and a longest wait of 311 ms.

**Choice.** The third. If the scout's copy comes back quickly, the replica was at fault and all calls move. If not, the
client lengthens its hedging delay, and shortens it again slowly. A replica that has calls in flight and nothing to send
says so with an empty message, and the client excuses it once, for about 0.4 s.

**Wrong guesses.** Three, told below: that one scout for each client is cheap, that the oldest late call makes the best
scout, and that five copies mean five replicas.

## Measured

Nine servers in front of one state machine, each adding 2 ms, in one process with the clients: 4 cores of a busy
machine, no TLS, no consensus. 10,000 adds in an open loop at 2,500 a second. A fault lasts 3 s, and an "election" holds
every request for 0.3 s. One run each, so trust only the large differences. No call failed in any run. Cells are: calls
over 50 ms / the longest wait / new connections.

| fault | clients | first version | now |
| --- | --- | --- | --- |
| none | 1,000 | 0 / 10 ms / 0 | 0 / 10 ms / 0 |
| election | 18 | 649 / 311 ms / 40 | 654 / 315 ms / **0** |
| election | 1,000 | 7,140 / 1,886 ms / 7,963 | **643 / 311 ms / 0** |
| 4 paused | 18 | 49 / 332 ms / 11 | 129 / 332 ms / 15 |
| 4 paused | 1,000 | 321 / 633 ms / 835 | 194 / 669 ms / 666 |
| 4 slow by 100 ms | 18 | 466 / 110 ms / 17 | 501 / 104 ms / 14 |
| 4 slow by 100 ms | 1,000 | 288 / 166 ms / 789 | 795 / 140 ms / 761 |
| 4 alive but stuck | 18 | 9 / 107 ms / 9 | 458 / 735 ms / 11 |
| 4 alive but stuck | 1,000 | 176 / 633 ms / 668 | 684 / 1,059 ms / 667 |
| all slow by 100 ms | 1,000 | 7,501 / 408 ms / 5,851 | 7,503 / 344 ms / 4,711 |

## The wrong guesses

- **"One scout each is cheap."** The request is cheap, but its connection is not. A thousand clients made eight thousand
  connections in one election, the handshakes made more calls late, and a stall of 0.3 s lasted 1.9 s. The empty message
  fixes that. A paused replica cannot send it, so clients leave a paused replica as fast as before. The price is in the
  table: a replica that is alive but slow or stuck keeps its clients 0.4 s longer. The worst count, 795, would be 0.5%
  of a 60 s run at this rate.
- **"The oldest late call makes the best scout."** On a slow replica that call is about to be answered, so no copy can
  win, and the client lengthens its delay instead of leaving. The scout is now the newest late call. We found this by
  reading the code after the "4 slow" run. The empty message was added at the same time, and hides any gain there.
- **"Five copies mean five replicas."** A copy that might have been lost was sent again to the same stuck replica, and
  counted as another replica. So the client stopped hedging, and one call waited 2.9 s. Replicas with no copy now come
  first.

## Still open

When the whole group is slow for seconds, each client opens about five connections before its delay has grown enough. A
delay that grew faster would strand clients on a slow replica. We have not looked for a better balance.

**Since then.** On slow links, copies of large calls kept a bulk load from ever finishing, and clients that had left
their replicas gathered on a few others. [Another page](time-large-calls-apart-and-return-home-early.md) has the fixes.
The delay that grows and is forgiven is **overturned**: it collapsed a group on cheap hardware, and [patience follows the
measured wait](patience-follows-the-measured-wait.md).
