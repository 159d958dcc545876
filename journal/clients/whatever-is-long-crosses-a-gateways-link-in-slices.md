# Whatever is long crosses a gateway's link in slices

2027-01-10

**Problem.** A link had one queue of whole messages, and fixed times for things whose size the link decides. One watched change of 300 KB never crossed 1 Mbit/s, and the gateway's other clients lost their leases.

**How we knew.** Three testers found it independently: [a long message stopped a gateway](../bugs/a-long-message-stopped-a-gateway.md).

**Options.**

| option | verdict |
| --- | --- |
| Longer timeouts | Not built. Renewals would still wait behind a minute of bytes. |
| An HTTP/2 stream for each long call | Not built. Its frames share one TCP connection, whose buffers hold minutes of a thin link, and gRPC's windows count bytes and not time. Permits and marks would also lose their order. |
| A second connection for what is long | Not built. It fills the same queue on the path, and doubles the handshakes of each move. |
| Slices in the link's own messages, under a window that goes by delay | Chosen: package `lane`. |

**Choice.** A request or a reply of over 1 KiB is a parcel, and so are changes. So is a short one, if the link is full and its client has had 1 KiB in that second. Clients take turns, and so do one client's parcels.
The window doubles until slices queue, and then keeps that queue at 50 ms and an eighth of the round trip.

A write's envelope follows its last slice. Until then the call is unsent, so all five rules against late or doubled writes apply as they did, and a client that leaves gets a plain refusal.
A call's 3.5 s begin anew while its parcel makes progress. The watchdogs for hung connections and a stuck broker do not count that time.

Changes are in order, and barriers wait behind them. So they get 0.75 s and three round trips, or twice that if half have crossed. The rest is left to history, which is a reply like any other.

**Wrong guesses.** All were found by `TestNoLinkIsTooThin` and `TestAFloodOfShortCallsCostsNoLease`, in simulated time.

| tried | what came of it |
| --- | --- |
| The round trip as the measure of the queue | With transfers both ways, each end took the other's queue for the path's length, and a renewal took 2.2 s. Each now measures its own direction, by the other's clock. |
| A first window of 4 KiB | 13 KB over 159 ms took three times as long as by TCP. |
| One of 16 KiB, as TCP has | At 128 kbit/s a neighbour's write failed. It is 8 KiB. |
| To double whenever there is no queue | At 128 kbit/s and 600 ms the queue swung between 0 and 780 ms, and permits lapsed. It now doubles only if there has been none for two round trips. |
| The replica's HTTP/2 window of 256 KiB | At 100 Mbit/s and 600 ms, renewals were refused behind one write. A link now has 4 MiB. |
| New permits at each tick | They took a third of 128 kbit/s and lapsed in their own queue. 300 puts took over 57 s, and now take 21. Permits now leave when an acknowledgement shows the queue at its shortest. |
| To time the path by the first flight | That flight may be all queue. An empty one goes first. |

In the grid the slowest call takes 1.98 times the least that TCP needs: 13 KB over 159 ms, in two round trips for one. Long calls at 128 kbit/s take up to 1.6 times, with transfers both ways.

**Cost.** `keelhaul-lab measure --small --gateways 1 --gateway-cores 0 --size 10MB --runs 3 --then '--mix fleet'`, in turns with b4ced4d7, on three cores of a busy machine that everything shared.
That is three replicas and 2,000 controllers under TLS. The later program has that day's other fixes too. Nothing was run at full size.

| | before | after |
| --- | --- | --- |
| `grid` at 5,000 ops/s: the median, in ms | 45, 44, 44 | 47, 44, 43 |
| its 99th percentile | 66, 62, 62 | 95, 60, 62 |
| the gateway's processor, in µs for each call | 67, 68, 68 | 66, 71, 68 |
| `fleet`: ms until the last controller had the slowest dispatch | 125, 126, 112 | 94, 98, 102 |
| its bytes for each call, up and down | 206 and 175 to 193 | 209 and 179 |

In the run with 95 ms the load's own generator was up to 34 ms late. A transfer of over 8 KiB after ten quiet seconds now takes a round trip for each doubling, as TCP's does.

**What is left.** If a link suddenly becomes far thinner, short calls wait once behind the window that is on its way. A transfer begins again after a move. All of a gateway's watches share one reader of history, so they wait for each other's pages. The marks of over 8,192 watches are one message of 64 KiB.
A stock client hears nothing of a long reply until it is whole. A tester then found [two faults that the slices had brought or left](../bugs/a-long-write-outlived-its-client.md).

**In an overload.** 30,000 and 70,000 ops/s under one name were offered on the same three cores, while other work starved them. Both programs failed over 89% of the calls.
b4ced4d7 served 2,900 to 5,500 a second, and the later one 2,100 to 4,200. The runs were too noisy to say whether the window costs anything there.
