# A gateway answers no renewal by itself, so a long outage is a wave of handshakes

2027-01-10

**Problem.** When the replicas lose power, all controllers should hear a dispatch within 10 s, and none should have to connect again.

**How we knew.** An earlier trial, whose code was not kept, took 29 s with 200,000 controllers behind twelve gateways. 132,865 connected again, and 7 lost their leases.

**Options.** A controller of `fleet` leaves if a renewal has no answer in 5 s, and renews every 10 s. So an outage of T seconds sends (T − 5)/10 of them away, whatever the gateway keeps open.
With no write for 9.5 s, that is 45%, and 10,768 of 24,000 left.

1. *Answer with the time that is known to be left.* The header would have to be the group's, or a stamp would fall. A client may also take any answer for a whole TTL, and in a cut its lease then ends early. Not built.
2. *End the stream before the client gives up.* It then connects again all the same.
3. *Waste no handshake.* Chosen.

**Choice.** A gateway holds a renewal in two more cases, in which it used to refuse at once: when it has started in the blackout and has yet to read the revocations, and when it is the first of a stream and the gateway is crowded.
Each refusal cost a handshake and a longer back-off. With 32,000 controllers in plain text, the second had cost 1,687 attempts.

A gateway's heap may now double between collections, where it grew by two fifths. The load finishes handshakes before it begins more.

**Wrong guesses.**

- *That the gateways let go of held renewals too slowly.* They had answered all within a second of serving.
- *That the power cut lost the leases.* On separate machines, [a second wave did](../bugs/the-stragglers-of-a-wave-lost-their-leases.md), in the checks after the run. The seven were never reproduced, and may have gone the same way.
- *That the slow return was the gateways'.* On four cores it was the load's. Its handshakes waited 18 s for it, all took their first steps before any second, and 4,611 timed out.

## Measured

Four cores of a busy machine, three replicas with files in memory, TLS, and single runs.

| one gateway on one core, 15,000 controllers, from its start through 20 s of calm | before | the heap may double |
| --- | --- | --- |
| MB that collections marked | 2,949 | 1,916 |
| their seconds of CPU | 5.8 | 3.0 |
| memory, GB | 0.60 | 0.70 |
| renewals' p99, ms | 512 | 98 |

The last row is mostly luck: a collection lasts one or two seconds on one core, and sets the p99 of any window that it falls in. They now come less often.

## What stands in the way

A controller's return costs a gateway about 1.3 ms here, and 2.3 ms on separate machines. A third to a half of that is TLS, and a stock client resumes no session.
So 16,700 take over 20 s of a core, and the 10 s can be met only if the group writes again within about 7 s of losing power.

In a profile of one gateway at 10,000 ops/s of `grid`, two thirds of its time was the clients' loop, and half of that the kernel. The link took 14%, and at the replicas 8%.
A watch in HTTP still has a goroutine, since `net/http` gives each request one.
