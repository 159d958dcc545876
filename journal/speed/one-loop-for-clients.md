# One loop serves the clients, in place of grpc-go's server

2027-01-08

**Problem.** On two cores, grpc-go alone made a replica miss its p99 at 50,000 operations a second. A controller has nothing to batch, so it cost four goroutines, 80 allocations a call, and a share of every
collection. And since grpc-go tells nobody what it holds, the listener parsed HTTP/2 twice more, to guess at memory, hangs and damage.

**How we knew.** A profile of one replica with 2,222 TLS connections gave 103 µs to front a call, of which the kernel and TLS took 19. A throwaway loop with no limits and no streams took 45. Tuning grpc-go
(more workers, `GOGC`, profile-guided optimisation) had gained under 7%.

**Options.** (1) Keep grpc-go, and tune it: see above. (2) gnet or netpoll: they replace a few calls to epoll, and lack TLS. Not built. (3) Kernel TLS: 2 µs at most. Not built. (4) Our own server, on crypto/tls
and x/net's framer. Within that, three choices were measured by themselves: how a call is translated, whether the loop naps, and whose table keeps the headers.

The rig's small setting was used: three replicas that share four busy cores with the load, 10 MB, 2,000 TLS connections, `grid`, all caps, and three runs of 8 s in turns. *The port* is the time
that one follower's profile has in the loop, or beneath grpc-go, for each operation that it fronts. That includes the kernel, and leaves out the collector and the scheduler.

| | the port, µs | all replicas, µs an operation | p99, ms |
| --- | --- | --- | --- |
| grpc-go, at 5,000 ops/s | 113, 102, 112 | 369, 331, 354 | 74, 76, 84 |
| the loop, whole | 41, 52, 44 | 288, 259, 290 | 57, 64, 62 |
| grpc-go, at 10,000 ops/s | | | 27 to 49% fail, and the load ran seconds late |
| the loop, with protobuf's decoder, and naps | 33, 44, 40 | 143, 150, 152 | 60, 195, 113 |
| with our translation, and no naps | 39, 33, 36 | 157, 144, 131 | 147, 160, 188 |
| with both | 36, 35, 26 | 149, 145, 127 | 139, 143, 770 |
| Keelhaul's client on 18 connections, at 15,000 ops/s: grpc-go | | 100, 100, 95 | 114, 87, 81 |
| the same, on the loop | | 90, 82, 83 | 79, 75, 78 |

So the loop is nearly all of the gain. The translation seems worth 7 µs and the nap 4, but **both are within the noise**: other work shared the cores, and at 10,000 the load itself ran up to 483 ms late.
Measure them again on nine replicas, which has not been done, and delete what does not pay. Packets from clients did not change, and those to clients fell from 1.2 to 1.1 an operation.

A controller with its stream of renewals holds 21 KB of heap and stacks, against 104 (one replica, 2,000 connections, one run; it includes whatever else grew with the load). The aim was 16.
A lone stock client's gets and puts of 100 B to 4 KB take about two thirds of the time that they did, and those of 64 KB and 1 MB about the same (`BenchmarkPort`, three runs). With 500 watches, `reads` at 3,000 ops/s
had a p99 of 53 ms against 63, in one run. JSON does not pass through the loop, and locks and scans were not timed.

**Choice.** The fourth, with all three. Package `poll` lets one goroutine serve many sockets beneath TLS, and package `rpc` is gRPC on top of it. Small KV calls, renewals and Keelhaul's stream are state machines on the loop.
Everything else gets a goroutine through its generated descriptor, so no handler had to change, and messages over 128 KiB are never decoded on the loop.

**Wrong guesses.** That frames may be cut anywhere. The first version ended a frame where a turn's budget ended, which HTTP/2 allows. But Keelhaul's client takes a short frame for the end of a message, and
on a thin link it then asked a second replica for a reply that was still arriving: 17 s for a megabyte, not 10. That a replica which is `catching-up` should send its watches away: see below.

## What the loop does

- **A turn** is at most one read of 64 KiB, the handlers' steps, and about 128 KiB of replies, in one write. Handlers step only after the whole read, so a request whose cancellation came with it is not run.
- **Epoll is level-triggered,** so no event can be lost. Go's runtime waits on a second epoll that holds only the first, and fires once each time that it is armed. Otherwise it wakes a thread for each packet, nap or no nap.
- **The nap** is a sixteenth of the group's latency, at most 2 ms, and none under 0.5 ms. So a lone client on a fast link never waits for it. Replies end it at once.
- **Floods wait in line.** A connection whose last read had 4 KiB shares one full read a pass with all such.
- **Memory is counted, not guessed:** each buffer is charged when it is allocated. A message's buffer is at most four times what has come of it. A call that was reset counts until its handler ends.
- **Other systems,** and tests in simulated time, get two goroutines for each socket that imitate epoll.

## Damage

The state of a connection is ours now, so it is checked, where it used to be [judged by symptoms](../process/judge-a-connection-from-outside.md).

- Windows, stream numbers and descriptors keep their negative beside them. A look each second checks them, and makes the lists of work anew.
- A request is summed as it arrives, and checked after it has been wrapped. A reply is summed as it is made, its source is checked after that, and the sum is checked on the copy that is encrypted. From 4 KiB both are copied twice.
- The table of headers keeps 16 bytes of meaning for each field, with a checksum that covers its place. It never follows sizes: it keeps the latest 128 fields, and no client can remember more. For a stock client, which adds a
  new timeout with each call, x/net's decoder took 1.7 µs, one allocation and 7.0 KB a connection, and this table 0.65 µs, none and 2.4 KB (`BenchmarkHeaders`, one run on a busy machine). A fuzzer holds it to x/net's.
- One hang now stops every client of a loop. So a loop that takes no turn for 8 looks ends the process.

The blind injections have not been run again, so we do not know yet whether stock clients get fewer wrong answers.

## Watches on a starved replica

*Since then* this rule has been [replaced](../clients/measure-lag-by-the-clock.md).

A starved replica forwards requests, so it counts as ready, but its watches see only what it applies: they ran up to 16 s late. It now ends gRPC's watches once it has been `catching-up` for a second, with a majority
many entries ahead. Waiters for locks stay, since they would lose their places, and so does JSON, some of whose clients never resume.

- The first rule needed no majority ahead. Under it `TestWatchedDeletionOfManyKeys` failed once, on a starved machine, with the 125 events of the last transaction before its watch. We infer that the one large deletion made the replica
  catch up, and that clientv3 resumed at the revision at which the watch was created, as it does. With the second rule the test passed.
- **The aim of 3 s is missed.** With a twenty-fifth of a core, the watchers on that replica were once just over 3.0 s late, and on time from then on. A wait of 0.3 s in place of a second gave 4.6 s, in one run each, and was taken back
  ("watch: do not wait a second more for a replica that already says it lags"). The starved replica first says `serving` and `electing` for some seconds, so the delay seems to lie in its noticing.

## On nine replicas

With the other changes of that day, the loop took 24 to 31 µs a call on a quiet machine, which is about its floor, and a fifth to a third of a replica's time. `reads` with 5,000 watches had a p99 of 56 ms at 50,000 ops/s.
So `Do` and watches keep their goroutines. With two cores each, no caps, 10 MB and 1,000 connections, single runs of 5 s had these peaks. The generator was nearly full in the first and the last, and etcd had one setting of the concurrency.

| ops/s | `grid` | `writes` | `reads` |
| --- | --- | --- | --- |
| Keelhaul | 211,000 | 114,000 | 269,000 |
| etcd | 20,700 | 20,800 | 36,000 |

`REPLICAS=9 KEELHAUL=PROGRAM go test -bench . ./test/interfaces` times one client. Cells are ms, in two runs of ad3443f → two of this version, taken in turns for 0.2 s each. A third pair is left out, since the host took much of its time.

| | clientv3 | Keelhaul's client | JSON |
| --- | --- | --- | --- |
| renewal | 5.0, 5.2 → 5.1, 4.2 | 5.7, 5.3 → 4.7, 4.2 | 5.5, 5.1 → 5.3, 3.8 |
| lock | 10.1, 10.2 → 9.9, 7.8 | 24.7, 17.2 → 15.3, 12.8 |  |
| put of 30 B | 6.9, 5.2 → 3.7, 3.8 | 6.1, 5.0 → 3.7, 3.7 | 5.9, 4.9 → 3.7, 3.7 |
| get of 30 B | 1.9, 1.6 → 1.7, 1.4 | 1.5, 1.6 → 1.7, 1.5 | 1.6, 1.5 → 1.6, 1.4 |
| put to 200 watches of 30 B | 6.8, 7.2 → 4.9, 6.0 | 6.5, 7.8 → 7.3, 6.9 | 8.8, 9.7 → 9.2, 8.1 |
| put of 50 KB | 5.1, 5.9 → 5.7, 4.9 | 5.4, 5.5 → 5.4, 4.4 | 6.4, 6.5 → 6.9, 6.6 |
| get of 50 KB | 2.1, 1.8 → 1.9, 1.7 | 1.8, 1.6 → 1.6, 1.5 | 2.2, 1.9 → 1.6, 1.6 |
| put to 200 watches of 50 KB | 39.8, 40.0 → 32.1, 31.5 | 63.3, 72.5 → 77.0, 56.2 | 62.6, 57.2 → 60.9, 52.0 |
| scan of 10 keys | 1.5, 1.5 → 1.4, 1.4 | 1.5, 1.5 → 1.4, 1.5 | 1.6, 1.7 → 1.6, 1.5 |
| scan of 5,000 keys | 14.3, 15.2 → 15.2, 16.4 | 12.2, 12.1 → 12.1, 13.7 | 24.7, 27.4 → 19.9, 24.5 |
| 64 puts of 30 B at once | 9.2, 8.4 → 5.9, 6.5 |  |  |
| 64 puts of 50 KB at once | 48.1, 35.6 → 44.4, 48.8 |  |  |

Two were slower in both runs. A large put in JSON is [decoded twice](../bugs/large-values-in-json-lay-between-two-checksums.md). A long scan through clientv3 was decoded, translated and encoded twice. It is now copied, which took
`BenchmarkScan` from 6.4, 5.4 and 8.5 ms to 4.6, 5.1 and 6.5 on a busy machine. Many large puts at once, and a long scan through Keelhaul's client, may be slower too, and need longer runs.

*Later that day,* in two runs of 0.8 s each on nine replicas, the scan took 11.2, 12.0 → 10.5, 10.8 ms through clientv3, and **9.2, 9.4 → 10.0, 10.6 through Keelhaul's client.** 64 large puts took 22.1, 22.1 → 32.0, 33.1, because one batch of
256 KiB left in each round. A batch may now hold up to 1 MiB, if as much has lately been answered in 25 ms, which no thin link does. On three replicas and a busy machine, ad3443f took 40 and 52 ms, one small batch a round 60 and 64, and larger ones 39 and 40.
There, in three runs, a put to 4,000 watches took 79, 62, 75 → 71, 78, 47 ms through clientv3, 207, 164, 143 → 206, 122, 140 through Keelhaul's client, and 404, 200, 201 → 174, 148, 110 in JSON.

## Left for later

- Refusing excess at once, by leaving sockets unread when refusals take over 15% of the loop. `Admit` already refuses at the headers, and `conn.goAway` can send a client away.
- `Do`, and watches, still take goroutines. A renewal has 10 allocations, where a read or a compare-and-set has 5 (`BenchmarkCallsOfAController`). A client with limited rights adds its own, since `access` decodes the request again.
- One message with gzip is unpacked at a time, so a flood of them delays other clients that compress.
- About half of a connection's memory is crypto/tls's: the buffers of its handshake, the client's parsed certificate, and two ciphers.
- grpc-go's window ping is still answered after a second. A longer hold would save packets for clientv3, but the load generator sends no such ping, so that was not measured.
