# A wave of reconnects must not feed itself

2027-01-10

**Problem.** With 90,000 quiet controllers and no gateway, four replicas were killed. On one machine all are back in 11 s. On [separate machines](../results/2027-01-10-where-the-time-goes.md) the five survivors lost their own clients too:
those in touch fell from 57,000 to 27,000 in 40 s.

**How we knew.** Each survivor answered under 2,000 calls a second, a third of what it serves under `grid`, and refused as many. Its cores were full of handshakes (21%) and of their garbage (27%), so a batch took 300 to 400 ms and not 50.
Three things then turned a slow group into more handshakes.

1. The rule for overload saw a long wait, and refused renewals. A controller whose renewal fails connects elsewhere, which costs a hundred renewals.
2. With a bare majority, one starved replica is an election. One that took 1.1 s counted as an outage, and every replica ended every stream.
3. Sockets outlive their callers while the loop is behind. One replica ran out of descriptors, could not open its log's files, and reported its keys as damaged.

**Options.** For the first: hold a refused renewal and try it again, as a gateway does; slow the handshakes by the group's wait; or spare some renewals the rule. To hold them would serve hasty clients' stale copies in a real overload.
The wait is also long while the group is cold, when handshakes should hurry. Neither was built.

**Choice.** Each connection has one renewal in 3 s that no overload refuses (`admission.Spared`). A replica keeps its streams for 4 s while it hears a majority of which none is better off (`local.Backend.Grace`).
And no client gets one of the last 160 descriptors, by the number that the kernel gave its socket, and not by a count (`access.LastDescriptor`).

Together they end the collapse: the survivors keep 94% of their own clients. But only 96% of the fleet is back after 56 s, so the target of 30 s is missed. [The runs](../results/2027-01-10-where-the-time-goes.md#after-the-changes) show each rule's part.

**Wrong guesses.** That [handshakes take only the time that is left](handshakes-take-the-time-that-is-left.md). Their garbage is collected at everybody's expense, and on these machines the kernel shares the cores with the network.
That sparing renewals would be enough: the first election then cost 20,000 clients.
