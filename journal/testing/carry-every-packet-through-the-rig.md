# The rig carries every packet itself, the clients' too, and reports its own lateness

2027-01-08

**Problem.** A design is judged on nine cheap machines, but most measuring must be done on one. The lab capped only the
traffic between replicas, by relaying TCP streams, and clients reached the replicas over loopback.

**How we knew.** So measured, `ad3443f` served `grid` at 50,000 ops/s with a p99 of 107 to 123 ms. On nine separate machines 54% of
the calls failed. Clients are about half of a link's bytes and four fifths of its packets.

**Options.** (1) The kernel's netem, which our kernel lacks. (2) Relay the clients' streams too. A relay has no packets to count, and
acknowledges at once. It was not built. (3) Give each replica a network namespace and a TUN device, and move IP packets in a program.

**Choice.** The third, `internal/lab/wire`, under `keelhaul-lab measure`. A run has its own network, mounts and process ids, and ends
when its standard input closes. After Ctrl-C nothing was left, and after `kill -9` only a copy of the server's program.

**Wrong guesses.** That the generator was cheap enough as it was: the first runs at full size all collapsed, with it seconds late. That
waking idle cores caused the time that the host stole: with a spinner on every core it was still 0.2%, 5% and 18%. That only new pages
from the host made the generator stall: touching its heap beforehand left it 102 ms late, and the rest was its collector.

## What it took

These are single runs of 10 to 20 s, with 20,000 TLS connections, on a 32-core virtual machine. Its host stole from 0.1% to 33% of the replicas'
time, and the steps overlap, so only the last gain is shown by itself.

| commit | load | generator late, p99 | wire late, p99 | stolen |
| --- | --- | --- | --- | --- |
| "lab: measure builds on cheap hardware…" | `grid`, 50,000, 2 GB | 5,046 ms | 19 ms | 23% |
| "lab: spare the generator its interrupts…" | `grid`, 50,000, 100 MB | 114 | 3.4 | 0.9% |
| "lab: share the wire's work evenly…" | `reads`, 100,000 | 102 | 3.5 | 0.5% |
| "lab: keep the generator's collections out of the window" | the same, twice | 5.9; 3.3 | 4.7; 4.4 | 4.3%; 1.6% |
| the same | `grid`, 50,000, 50 MB | 1.7 | 1.0 | 0.3% |

`reads` had no watches, no retries and links of 1,000 Mbit/s, so that `ad3443f` could nearly serve it. The generator then took 55 µs an operation and
60% of its ten cores, and the wire 3.1 of its four. So the wire is the first limit, at perhaps 130,000 ops/s. Steering the clients' packets
to the generator's cores had cost it 30% of its time, two thirds of that in the interrupts themselves.

## The baseline

`ad3443f`, `grid`, 2 GB, all the caps, with the disks' images in memory. The runs at 2 GB came before the last step above, and the generator's
stalls may have helped to start the retries.

| offered | failed | p50 | CPU an operation | generator late, p99 | stolen |
| --- | --- | --- | --- | --- | --- |
| 50,000, for 20 s | 10%; 13%; 69% | 164; 125 ms; none | 346; 330; 865 µs | 61; 12; 2,884 ms | 0.3%; 1.5%; 8.1% |
| 100,000, for 10 s | 97% | | | 1,835 ms | 3.7% |
| 50,000 at 50 MB, for 10 s | none | 59 ms, and p99 217 | 246 µs | 1.7 ms | 0.3% |

In the two better runs at 2 GB, each second's p99 was 260 to 700 ms for 11 s, and then calls failed for five or six. At 50 MB an operation took 1.97 packets
and 329 bytes from clients, 1.87 and 392 to them, and 0.88 and 776 between peers. Links carried 49 Mbit/s in and 51 out, and one 59 out.
Idle with one lease, a replica took 18% of a core, 420 kB/s each way, and up to 29 GB of disk a day.

## What is still wrong

- Once a group collapses, each call is sent up to five times and cancelled as often. The generator cannot keep up with that, so the share that failed is not exact.
- Each controller has a name of its own, but all rights, since a second copy of a renewal goes over another controller's connection. So the check of prefixes is not measured.
  The baseline above had one name for all, and files that were still growing. `wear` waits for their full size.

## Why 20,000 of Keelhaul's own clients never finished

They took 50 s to get ready, and neither of two runs ended in the time allowed. The fault is the client's, and not the rig's. It copies a call to another replica after
25 ms, which is less than a loaded group takes. Each fruitless copy makes it more patient, but it forgives one every 10 s, and closes a spare connection after 5.
These are the connections that one client made, at 2.5 calls a second, to nine replicas in simulated time:

| each call takes | in the first 10 s | in each later minute |
| --- | --- | --- |
| 15 ms | 1 | 0 |
| 45 ms | 3.0 | 5.5 |
| 120 ms | 5.9 | 5.5 |
| 400 ms | 9.0 | 5.5 |

So 20,000 clients make 1,800 handshakes a second for ever, and six to twelve thousand a second at first, which lengthens the wait. In the rig, 2,000 clients offered 4,000 ops/s
to five replicas on five busy cores. Of those calls 77% failed, with 35 packets from clients for each one served. With `HedgeAfter` at 300 ms none failed, with 2 packets. Each is a single run.

**Since then.** The client's [patience follows the measured wait](../clients/patience-follows-the-measured-wait.md).
