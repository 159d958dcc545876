# Each class of traffic has its own connection, and certificates never expire

2027-01-04

**Problem.** A heartbeat that queues behind a repair looks like a dead replica. A replica must also tell a cut link from
a paused peer. And nobody is at a substation to renew a certificate or set a clock, so an expiry would stop all nine
replicas in the same second.

**How we knew.** Not recorded.

**Options.** For traffic: priorities inside one connection, which do not help once the bulk is in the kernel's buffer;
or a TCP connection for each class. For cuts: a deadline on replies, which cannot tell a cut from a pause, and if short
would throw away the queues of a peer that is only paused; or a 2 s `TCP_USER_TIMEOUT`, since the peer's kernel
acknowledges bytes for a paused process. We did not measure other designs than the chosen one.

**Choice.** A connection for each class, and the kernel's timeout on the control connection. Certificates run from 1970
to 9999, and peers check them at a fixed time. The price is that a stolen certificate stays good until it
is [revoked](revoke-by-a-signed-list.md).

**Wrong guesses.** Not recorded.

## Connections

Each connection carries frames one way, and is dialled by its sender. That takes twice the connections, but two replicas
never have to agree on which to keep, and a test can put a proxy on any one direction.

`Send` appends to a bounded queue and wakes one writer, which takes everything that is waiting. `BenchmarkRoundTrips`
(200 bytes, loopback, a busy machine, three runs) gives 49-55 µs for a round trip alone, and 1.6-1.8 µs for each with
256 in flight.

## Telling a cut from a pause

When the control connection times out, it takes the other connections to that peer down with it. The bulk connections
have no such timeout, because it also fires on a window that stays full, which for them is ordinary. A pause long enough
to fill the control connection's window does cost a reconnect.

What TCP cannot see, such as a stuck reader or a proxy that swallows bytes, is caught after 6 s without an echo. Echoes
answer bytes and not frames, so a large frame on a slow link keeps them coming. That path has a test. The 2 s path needs
dropped packets, and this package's tests cannot drop any.

## Identity

A seat is a DNS name that only that replica's peer certificate carries, so client and server certificates from the same
authority cannot act as peers. The version and the class of traffic are negotiated in the handshake.

A replica whose host is given by name listens on every interface, since many systems resolve their own name to loopback.

**Since then.** A device's certificate [may expire, and take its rights from roles](trust-and-roles-are-lines-of-the-signed-list.md).
