# A port's tickets outlive a restart, and are of no use at another

2027-01-09

**Problem.** Each reconnect cost a whole handshake. Tickets were under a random key, so a power cut voided them, and the Go client kept none.

**How we knew.** A tester measured 1.3 ms of a replica's CPU for each new connection, and 17% of a core for 10 s after a power cut.

**Options.** (1) Drop the post-quantum key exchange. (2) Derive the tickets' key from the group's secret, so that they work at every replica. (3) Derive it from the port's own private key.
(4) Let a ticket vouch for its chain, which then need not be verified. (5) Trim parsing and allocation.

**Choice.** The third, for TLS 1.3. The Go client resumes. The key exchange stays, and a resumed session's chain is verified and judged as a new one's is.

**Wrong guesses.** That much of a handshake was waste. Two thirds are public-key arithmetic. That a ticket for every replica would be worth most: Go's TLS offers a session only to a name that
its first server's certificate covers, and each replica has its own. That `VerifyConnection` comes before the next ticket is made. In a resumed session it comes after.

## The floor

| for each handshake, on a busy machine | µs | share of a profile |
| --- | --- | --- |
| X25519, twice | 93 | 18% |
| ML-KEM: to encapsulate, and in the profile to parse the key too | 69 | 20% |
| the port's signature | 39 | 7% |
| the client's signature, and its certificate's | 170 | 23% |
| **the floor** | **371** | |
| hashes, system calls, the collector, stacks and parsing, none over 5% | | 32% |

A connection's whole life, from accept to close, cost the replica 690 to 720 µs before, and 720 to 850 after, in three runs of 4,000. Part of that rise is [giving way](handshakes-take-the-time-that-is-left.md).
Resumed, it cost 570, against 850 in the run before. With X25519 alone it cost 535. So nothing here halves a handshake, and stock clients, which keep no sessions, gain nothing.

## Why not the others

- *No post-quantum exchange* would save about as much as resuming does. But setpoints that are recorded today should stay secret, and a client that prefers X25519 alone already gets that.
- *The group's secret* stays with the thief of a replica that is revoked but not evicted. With it he could make a ticket for any client's certificate that he has seen. Gateways do not have it either.
  The port's own key gives its thief that only at the one port, and only until it is renewed.
- *A ticket that vouches* would save 13%, but a forged one could then claim any rights.

## Details

The key is derived for each handshake, so it has no state to heal. TLS 1.2 keeps random keys, since its tickets hold the secret of past traffic.

A session stands for the certificate that began it. So a client that is refused is sent a void ticket, and next shows whatever certificate it now has. The Go client keeps sessions by endpoint and certificate,
so a renewal counts at once. A chain that makes a ticket of over 4 KiB gets a void one too, or a declined ticket would use up the handshake's 32 KiB.

A ticket is given at each handshake, and TLS allows it seven days. A controller that has been connected for longer makes a whole handshake.
