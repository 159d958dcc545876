# A fleet is played with a real connection for each controller, and silence fails the run

2027-01-09

**Problem.** A region is to hold 200,000 quiet controllers, and to reach each within seconds through a fault. The benchmark's mixes are of 20,000 busy ones, who borrow
one another's connections, never shake hands twice, and had all rights. Nothing measured a broadcast, or how soon everybody is back.

**How we knew.** A tester's own load of 90,000 lost 25,124 leases when four of nine replicas were killed. No mix could have shown that.

**Options.** (1) etcd's own client for each controller. It was not tried, since it reconnects by rules of its own. (2) Many controllers on one connection. That is cheap, but the handshakes and
the sockets are what fail. (3) One connection of `rawgrpc` each, with the rules for reconnecting written out, and the ledger that the other mixes use.

**Choice.** The third, in a process for each 10,000. A process may open 20,000 files, and checks an answer against those that it got itself. Every setpoint is changed once after the window,
since the mix changes none, and a watch that is never sent anything cannot be told from one that was forgotten.

**Wrong guesses.** That a controller could take its own rights without changing the other mixes: [a lease is found only in its owner's name](#own-rights). That the load was a bystander in a wave of reconnects:
its handshakes made its other calls late. That the last check was harmless: controllers reconnected while five processes each sent it in 32 batches at a time, so each now sends one.

## The rules that a figure depends on

- **Back-off.** The first attempt is made at once. Each that ends before the controller is back is followed by gRPC's pause, and has gRPC's 20 s to connect. Endpoints are tried in a
  random order that is the controller's own. Drawn afresh each time, some of 18,000 would meet four dead replicas of nine about ten times running, and the figure would be the dice's.
- **A dispatch** is a compare-and-set, repeated unchanged, so it applies once. Its value says when it fell due, so processes share nothing but a clock. It falls 0.1 s after each fifth second,
  and so just after the rig's fault.
- **No notices of progress** are asked for, as by a stock client. So a setpoint's watch resumes from long ago, and may be told that its history is gone. The controller then reads the key, and is not back meanwhile.
- **A read** takes the setpoint, the signal or the controller's own report, since only a key that changes can be stale. An event raises the stamp below which no later reply may fall.
- **Wrong or silent.** A version that skips, repeats or goes back is a wrong answer, and leaves no figures. An event that never comes cannot be told from a slow one. That fails the run after a minute,
  but keeps its figures, since a collapse is what one wants to see. Twenty lies and four silences have a test each.

A controller whose endpoint has lost power counts as back until a renewal has no answer, for up to 15 s. So the course by the second is too high at first. The time of the last return is right.

## What the load costs

All figures here are single runs on six cores of **a very busy machine**, whose load average was 40 to 250. The server is `00e228b`.

| for each controller | measured | so for 200,000 |
| --- | --- | --- |
| resident memory | 65 to 70 KB, of which 20 are the stacks of three goroutines | 14 GB |
| CPU when calm | 20 µs a second among 15,000, and 13 among 48,000 | 2.5 to 4 cores |
| of that, an event | 11 µs | 0.2 s of eleven cores, beside the servers' sending |
| a handshake | 1.3 ms | **24 s of eleven cores,** if all reconnect |
| garbage | 300 bytes a second | none is collected in the rig's window, unless many reconnect |

The last column is estimated: 48,000 is the most that was run. The handshakes bound how soon a whole fleet can be seen to come back. Only as many compute at once as the process has threads, and their wait is reported.
In a power cut of 15,000, that took the load's own lateness from a p99 of 274 ms to 81.

Linux tries all even ports before any odd one, unless a socket names a range. So each names the widest. Its gain was not measured: 16,000 connections to one endpoint were made with it, and never without.

## A first run

Three replicas with a core each, 50 MB, 15,000 controllers with their own rights, and the rig's usual caps. No lease was lost, and no answer was wrong.

| | a dispatch reaches the last | renewals: p50, p99, p99.9 | reconnects | all back | the load late, p99 |
| --- | --- | --- | --- | --- | --- |
| calm | 0.28 to 0.52 s | 41, 229, 319 ms | 0 | | 14 ms |
| the leader killed | 5.5 s; the others 0.45 to 0.71 | 58, 2,228, 4,096 ms | 5,000, all its own | 5.5 s | 30 ms |
| a power cut | 14.3 s, or 13.0 from its end | 46 ms; over 1% failed | 15,000 | 13.0 s | 1,212 ms |

These came before the handshakes took turns. In the power cut, a renewal failed 18,412 times, and each failure costs a handshake.

With 600 controllers, no check blamed a correct group through a wiped majority, a partition, a stall, a pause, killed workers or a history of 1 MiB. Nor did any blame etcd, through a kill and a power cut.

## Own rights

In the other mixes, a hasty call reaches a second replica over another controller's connection. Setpoints and counters are shared, so that still works. A renewal does not.

1. Dial a second connection in the controller's own name. A stall of 5 s would then cause 20,000 handshakes, and measure those.
2. Give one name to nine connections, one to each replica. There would be a ninth of the names, and each could renew the others' leases.
3. Send only the copies of renewals over a few connections with all rights. A controller goes back to its own as soon as that answers.

We chose the third, which keeps the load's shape. The others were not built. It flatters a group by the rights of those renewals, during a fault.
Three replicas on one core peaked at 16,300 to 17,100 ops/s with own rights, and at 19,600 and 20,700 with all.

At about twice the peak, all runs with all rights served nothing within 300 ms, and so did four of five with own rights. **The fifth served 83% of its peak.** The load's cores were full in the others and not in that one,
so a collapse on this machine is partly the load's. Judge an overload by several runs, and read the `rig` line.

## Gateways

The load is given addresses, and assumes nothing else of them. In the rig they come from `entrances`. Gateways would also need hosts on the wire, cores, meters and a fault of their own.
