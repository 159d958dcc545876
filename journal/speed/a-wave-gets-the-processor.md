# A wave of reconnects gets the processor

2027-01-10

**Problem.** With 90,000 controllers and no gateway, four replicas were killed. After 56 s, 96% were back, and 198 leases had ended. The survivors' handshakes need about 5 s of their cores.

**How we knew.** Three replicas of one core each had 36,000 controllers and 200 MB, and the leader was killed. Each survivor then goes from 12,000 connections to 18,000, much as at full size.
The runtime's trace showed a collection of 1.3 to 2.2 s in every 3 to 4 s. The heap's limit came from the state's size alone, so 400 MB of connections left 60 MB for garbage, and each handshake brought the next collection nearer.

    bench/measure --mix fleet --replicas 3 --replica-cores 1 --controllers 36000 --size 200MB --duration 40s --warm-up 2s die

With the collector out of the way, a profile of 10 s in the wave gave handshakes only a fifth of the core, since they take [what is left](../clients/handshakes-take-the-time-that-is-left.md). More than that went on work that nobody had asked for.

**Options.** The profile's seconds, of about nine. Each column is one run, on a busy machine.

| | the collector has room | and these four | how |
| --- | --- | --- | --- |
| the loop's looks at each connection | 0.68 | 0.22 | In a crowd, one that owes nothing and has been silent is looked at every 5 s. |
| the review of each caller | 0.63 | 0.18 | In a crowd it comes every 4 s at most, unless a reply lacks room or a certificate is ending. |
| the witness of unread bytes | 0.47 | 0.17 | It asked the kernel five questions about each waiting handshake, and only then excused it. |
| the state machine, with its passes over history | 1.46 | 0.79 | A resumed watch starts where its key last changed, so each pass read all of history. Newcomers now gather for 0.5 s, if many come. |
| **handshakes** | **1.84** | **2.73** | |

| seconds from the kill until all are back | one after another | again, in turns, with 30 MB |
| --- | --- | --- |
| before | 55.5; 52.3 | 47.3 |
| the collector has room | 33.1 | 27.3 |
| and the four above | 34.9, with 90% at 27 and not 31 | 14.8 |

Other work on the machine changed a handshake's cost by two times or more, so only the first step is sure from these. No lease ended in any of them, since time stood still.
The last ones wait out the 20 s that a client gives a handshake, and then its back-off, so their time moves in steps.

**Choice.** All five. Connections earn as much room for garbage as they are charged, out of what they leave of `connection_memory`, so the bound on memory is as it was. That replaces the gateways' own rule.

Not built:

- *No post-quantum key exchange in a wave.* It is 15% of a handshake here, and anybody who could cause a wave could then have it dropped.
- *Sessions that resume at another replica.* Stock clients keep none: [tickets](../clients/tickets-outlive-a-restart.md).
- *A read of the key in place of a pass over history.* After a power cut that is a cold chunk for each controller.

**Wrong guesses.** That handshakes were wasted on clients who had left, or who were then refused. Once the collector had room, no survivor lost a client, and no renewal failed at one.

**Cost.** A replica with 18,000 controllers takes up to 0.6 GB more. Among over 512 connections, damage to a quiet one is found in 5 s and not 1. In a wave, a resumed watch gets what it missed up to 0.5 s later.

## At full size

Nine replicas of **one** core each on a quiet machine, 90,000 controllers, 200 MB, and four killed. The two took turns. The second program also had the hurry, below, which was then dropped.

| | `bebeb338` | now |
| --- | --- | --- |
| all are back, s | cut off unfinished after 78; 39.3; 32.6, in which only 34,000 had to move | 29.9; 30.7; 28.7 |
| the survivors' clients that left | not known; 240; about 500 | none |
| median wait, ms | not known; 328; 274 | 100; 122; 108 |
| the last has a calm dispatch, s | not known; 0.83; 1.15 | 0.36; 0.44; 0.44 |
| a replica's memory, GB | 1.0 | 1.6 |
| leases lost | not known; none; none | none |

**What stands in the way.** A survivor takes about 450 controllers a second on that core, and nearly all are back after 20 s. A few hundred then reach the end of their 20 s, and back off through the dead replicas' addresses.
Of a returning controller's 1.5 ms or so, half is public-key arithmetic. One or two elections still follow the one that the kill causes. A wave that outlasts the TTL and the spell's minute still ends leases.
One run showed that: three replicas shared one core of a busy machine, with 33,000 controllers. The two survivors failed renewals and lost 7,000 of their own clients, all were back after 113 s, and **1,995 leases ended.** The run of `bebeb338` beside it was cut off before its end.

## A gateway has two loops

**This was undone.** At 200,000 controllers on separate machines the last one had a dispatch no sooner: see [the runs](../results/2027-01-10-the-load-at-full-size.md).

Two thirds of a broadcast is the kernel's sending, and one loop did all of it while a gateway's second core idled. One gateway of two cores had 16,000 controllers, and the replicas lost power. Two runs each, in turns:

| | one loop | two |
| --- | --- | --- |
| the last has a calm dispatch, ms | 414 to 520; 381 to 492 | 236 to 319; 209 to 328 |
| all are back, from the replicas' start, s | 9.7; 9.5 | 9.4; 8.1 |
| the gateway's CPU, µs an operation | 413; 416 | 404; 392 |

The second program had the hurry too, which acts only in the wave. Its cost under `grid` was not measured. A replica keeps its one loop, since consensus needs the other core.

## What lost

*[Handshakes hurry](hurry-handshakes.patch)* while the port turns clients away: they get half of the time, and not a seventh. Two groups ran side by side, each on one core with 21,000 controllers, and then swapped cores.
All were back in 24.2 and 22.2 s, against 25.7 and 23.7. But the median wait rose from 250 and 219 ms to 356 and 307, and the survivors lost 56 and 15 clients, against 0 and 2. That is how a wave begins to feed itself.
