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

| seconds from the kill | 90% of those who left are back | all |
| --- | --- | --- |
| before | about 50; over 34 | 55.5; 52.3 |
| the collector has room | 31 | 33.1 |
| and the four above | 27 | 34.9 |

The last ones wait out the 20 s that a client gives a handshake, and then its back-off, so their time moves in steps.

**Choice.** All five. Connections earn as much room for garbage as they are charged, out of what they leave of `connection_memory`, so the bound on memory is as it was. That replaces the gateways' own rule.

Not built:

- *No post-quantum key exchange in a wave.* It is 15% of a handshake here, and anybody who could cause a wave could then have it dropped.
- *Sessions that resume at another replica.* Stock clients keep none: [tickets](../clients/tickets-outlive-a-restart.md).
- *A read of the key in place of a pass over history.* After a power cut that is a cold chunk for each controller.

**Wrong guesses.** That handshakes were wasted on clients who had left, or who were then refused. Once the collector had room, no survivor lost a client, and no renewal failed at one.

**Cost.** A replica with 18,000 controllers takes up to 0.5 GB more. Among over 512 connections, damage to a quiet one is found in 5 s and not 1. In a wave, a resumed watch gets what it missed up to 0.5 s later.
