# The client's patience follows the wait that it has measured, and its copies back off

2027-01-08

**Problem.** A fleet of our own clients collapsed a healthy group. A call was [copied](hedge-one-late-call.md) after 25 ms, and a loaded group on cheap
hardware takes 45. Each fruitless copy made the client more patient, but one was forgiven every 10 s. So each client made 3 to 6 TLS connections at first and
5.5 a minute for ever, and the handshakes lengthened the wait that caused them.

**How we knew.** [The rig](../testing/carry-every-packet-through-the-rig.md#why-20000-of-keelhauls-own-clients-never-finished) showed it. Counting connections by their cause
then showed two more ways to a storm: copies every 300 ms through a stall or a wave of handshakes, and a move to another replica after any four refusals of one call.

**Options.** (1) A fixed 300 ms. (2) A budget alone: the pause between copies doubles. (3) Measured patience, with the count of fruitless copies kept on top.
(4) Measured patience and the budget, with no count. Smaller rules were tried on top of those. All are in the commits "client: try several rules for hedging side by side"
and "client: try more rules for hedging, and for a busy replica", with the trial that made the first two tables.

**Choice.** The fourth.

- A call is late after three *usual waits*, and at least `HedgeAfter`. The usual wait is the 80th percentile of 16 samples, taken at least 0.5 s apart. Until there is one, patience is 300 ms.
- A late answer is a sample only if a copy failed to beat it. Otherwise a client would get used to a slow replica.
- The pause before the next copy is as long as the call has waited, and doubles up to 2 s, until an answer is prompt. Until a majority of replicas have a copy,
  it is at most a sixth (for nine) of the shortest time that any waiting call has. A lease gives its renewal a deadline for that purpose.
- Calls with too little time to be late are judged together, by how long the replica has answered none. Without that, a caller whose timeout was below patience stayed 10 s with a paused replica.
- A busy replica is left only when it has refused everything for as long as an election is excused, and that move spends from the same budget.
- A copy that wins moves the client, unless home has said that it waits for its group. Before, a copy that had waited for a paused leader's successor counted as fruitless.

**Wrong guesses.** That a budget alone would do: it leaves the steady trickle as it is. That the handshakes left in the rig came from the tail of the waits: 98% came before
a client's first answer, for which we had allowed 75 ms. That doubling pauses were safe for leases: a lease of 2 s lapsed behind four stuck replicas, while a read with 30 s to spare was the scout.

## Each rule, in simulated time

90 clients at 2.5 reads a second, and nine stand-in replicas. A call takes 45 ms unless the row says otherwise, times a log-normal factor (σ 0.2) that all share for 50 ms.
A handshake takes 22 ms and no CPU, so nothing feeds back: these tables count causes. One run each. Cells are **connections for each client**, in the 20 s from the fault, which begins 15 s in.

| | before | fixed 300 ms | budget alone | measured, with the count | measured, and budget | chosen |
| --- | --- | --- | --- | --- | --- | --- |
| the first 15 s | 4.0 | 1.0 | 3.9 | 1.0 | 1.0 | 1.0 |
| healthy | 1.5 | 0 | 1.4 | 0 | 0 | 0 |
| healthy, σ 0.8 | 2.1 | 0.3 | 2.0 | 0.2 | 0.3 | 0.3 |
| healthy at 400 ms (and in the first 15 s) | 2.0 (9.3) | 1.6 (3.3) | 2.1 (9.6) | 0 (1.0) | 0 (1.0) | 0 (1.0) |
| healthy at 1,500 ms | 9.5 (9.8) | 1.9 (10) | 10 (8.7) | 0 (4.3) | 0 (3.0) | 0 (3.1) |
| every wait grows 2.5 times at once | 3.4 | 0 | 3.7 | 0 | 0.1 | 0 |
| every wait grows 8 times at once | 8.0 | 2.6 | 7.7 | 2.7 | 4.8 | 4.8 |
| a stall of 0.3 s | 1.5 | 0 | 1.5 | 0 | 0 | 0 |
| a stall of 2 s | 5.0 | 3.6 | 3.6 | 4.1 | 2.3 | 2.1 |
| all connections break, and handshakes wait 1.5 s | 6.8 | 2.8 | 5.7 | 4.7 | 3.6 | 3.5 |
| half of all calls are refused | 7.6 | 3.1 | 7.5 | 5.2 | 5.3 | 0.1 |

With four of the nine at fault, cells are the **waits in ms: p90 / p99 / longest**. The longest depends on one client's luck, and varies by two times between runs.

| | before | fixed 300 ms | measured, with the count | measured, and budget | chosen |
| --- | --- | --- | --- | --- | --- |
| paused | 58 / 296 / 979 | 60 / 404 / 1,024 | 58 / 263 / 918 | 59 / 185 / 759 | 59 / 259 / 1,263 |
| alive but stuck | 59 / 595 / 1,098 | 60 / 860 / 1,784 | 60 / 667 / 1,526 | 59 / 714 / 2,405 | 59 / 681 / 1,709 |
| slower by 0 to 400 ms | **97** / 404 / 455 | 348 / 435 / 456 | 303 / 432 / 454 | 211 / 421 / 465 | **274** / 422 / 453 |
| paused, in a group of 5 ms | 6 / 34 / 339 | 6 / 307 / 1,211 | 6 / 10 / 338 | 6 / 8 / 262 | 6 / 8 / 265 |
| slower, in a group of 5 ms | 6 / 224 / 400 | 292 / 394 / 405 | 6 / 239 / 391 | 6 / 239 / 402 | 6 / 215 / 400 |

"Chosen" was run before the deadlines of calls other than the scout counted; in this trial all calls have the same 30 s. These lost:

| rule | gain | cost |
| --- | --- | --- |
| four usual waits | 0.04 connections for 0.3 at σ 0.8 | p99 of 304 for 206 with four paused |
| a fruitless copy counts as three samples | 2.4 connections for 4.9 when waits grow 8 times | p90 of 285 for 227 with four slower |
| no samples until a prompt answer follows an excuse | none | 0.4 connections for 0 when waits grow 2.5 times |
| prompt means half of patience | within the noise | |
| probe the first home only after a prompt answer | within the noise | |

## In the rig

Five replicas and the load shared three cores of a very busy machine, at the lowest priority, so trust counts more than waits. Each is a single run of `grid` for 15 s, on which the
leader and one follower have the fault for 5 s. No run lost a lease. Cells are **p99 in ms / longest with no write / connections beyond each client's first**.

| 800 clients, 1,000 ops/s, round trips of 10 ms | before | fixed 300 ms | chosen |
| --- | --- | --- | --- |
| calm | 3,801 / 258 / 7,650; 0.05% failed | | 118 / 43 / 689 |
| kill | 2,785 / 180 / 7,317 | | 287 / 263 / 1,722 |
| pause | 4,129 / 280 / 8,990; 0.12% failed | 516 / 204 / 390 | 434 / 242 / 1,172 |
| starve | 4,981 / 459 / 6,815; 0.84% failed | 631 / 131 / 374 | 778 / 191 / 1,296 |

With 2,000 clients at 2,000 ops/s and no fault, **99.4% of calls failed before, and none with the chosen design,** at a p99 of 96 ms. Clients that had been answered once sent 16 scouts to new connections, and made 91 more on their way home.
The chosen design's counts begin 3 s before the last client connected, so they miss some of the start. All of these runs came before the rule for calls with little time.

Of its connections in the table, 277 to 849 were made before a first answer, while all 800 clients connected at once. With `kill`, 957 were made on the way home, mostly to a closed port.
A fleet that is too small to collapse the group shows how quickly a client leaves:

| | before | fixed 300 ms | chosen |
| --- | --- | --- | --- |
| 100 clients, calm | 98 / 54 / 526 | | 58 / 46 / 4 |
| 100 clients, kill (13% of CPU stolen in both) | 203 / 356 / 720 | | 158 / 213 / 190 |
| 100 clients, two followers starved | 344 / 55 / 563 | | 340 / 48 / 194 |
| 18 clients, no delay on the links, one follower starved | 36 / 34 / 59 | 119 / 38 / 7 | 33 / 43 / 35 |
| the same, the leader starved | 211 / 180 / 104 | | 160 / 150 / 92 |

## Where a lone controller's bytes go

An earlier measurement, with 20,000 clients, had 350 bytes in and 518 out for a call of `grid`, against 330 and 380 through etcd's API. With 100 clients of five replicas the rig counted 413 and 482 before this
change, and **342 and 403** after it. The difference is handshakes, and the empty message by which a replica says that it is waiting: at 12 ms nearly any call could draw one, at 126 bytes and an acknowledgement.
The rows below are the rig's packets and the sizes of encoded messages, and the last is what is left over.

| bytes for a call | in | out |
| --- | --- | --- |
| Ethernet, IP and TCP, at 90 a packet: 1.9 packets in, since a reply is acknowledged alone, and 1.1 out | 172 | 102 |
| TLS 22, HTTP/2 9, gRPC 5 | 36 | 36 |
| the envelope, of which the call's id is 11 | 17 | 15 |
| the checksum | 16 | 16 |
| the seal: 56 while its numbers are zero, so about 75, and 16 for each signature. That is three here, and five of nine. | | about 125 |
| the request or response, with its session or stamp | about 100 | about 110 |

So the excess over etcd's API is the seal. A stream sends one only when it has a newer one, which for a lone controller is always. Of nine replicas it is about 155 bytes, over a third of a reply.
Sending it less often would let a client hold a stamp that it cannot prove, so that is a question for the protocol, and is not changed here. All that the client could save alone is 5 bytes each way, by a shorter id.

## Later that day: 20,000 clients

On nine replicas with cores of their own, 20,000 clients at 50,000 ops/s still collapsed: 98.5% of calls failed, and at half that rate over a third of the generator's time was handshakes. With `HedgeAfter` at 2 s
none failed, at a p50 of 51 ms and a p99 of 67. The rig imposes its delay after the clients have connected, so every wait grows at once, and we infer that each client asked several replicas before it believed that. Two rules were added:

- A late answer is a sample, and restores the excuse, until the late answers in a row have cost as much as an excuse. So a handshake is made only when it could save more time than it takes.
- Patience falls from 300 ms by at most a half with each sample.

With them, 4,000 clients of five replicas had a p99 of 66 ms. But **of 20,000 clients' calls, 50% still failed,** with the generator 10 s late and its cores 63% busy. So it seems that two of its four processes stormed.

Two more rules lost. Counting a fruitless copy as four samples made a client settle on the second of two slow replicas (`TestASlowHomeIsLeftWhileItsRepliesKeepComing`).
And a client could be more patient while its own timers run late ("client: try more patience while the client's own timers run late"). With 4,000 clients, five replicas and the load on four cores, and two replicas
paused for 5 s, 33% and 62% of calls still failed with eight times the lateness, and 48% with twice its sum; with `HedgeAfter` at 2 s, 0.06% did. Those cores make about 800 handshakes a second, and the fault alone calls for 2,000.
So thousands of clients **in one process** still storm after a fault. They should share one client. *Since then* they [take turns](clients-of-a-process-take-turns-to-connect.md).

## Still open

- A fleet that starts at once on a full machine. On the three shared cores, at 2,500 ops/s, one run ended in an error whose text we did not keep, and in another 96% of calls failed. The cores were full
  and the generator was 8 s late. With `HedgeAfter` at 300 ms, 91% failed. So those runs cannot tell the client's fault from the machine's, and nine replicas on cores of their own are the next thing to run.
  They do show that a slow start is still multiplied: clients made 1.4 and 2.7 more connections each before their first answer.
- A replica that is within about three times of the usual wait is not left, and one that is only sometimes slower than that is left later than before: the bold cells.
  Nor is one that was slow from the client's first call. One connection cannot tell those from a slow group. The replica can, and should send its clients away.
- A new client waits 300 ms for a silent replica, where it waited 100. That is still too short for a fleet that starts at once on a busy machine, as above.
  With 1.2 s, 800 clients made no more connections and 20,000 made 0.9 each, but every command that met a dead replica would wait that long.
- A copy on a new connection takes a handshake and, in the stand-in, two waits. A caller whose timeout is little more than that took 3.4 s to leave a paused replica, and dialled all nine.
- When every wait grows over threefold at once, each client asks about five replicas before it believes it.
