# Links and credentials

## Lanes

A heartbeat that queues behind a repair looks like a dead replica. Priorities inside one connection
do not help once the bulk is in the kernel's buffer, so each class of traffic has a TCP connection of
its own. Each carries frames one way and is dialled by its sender: twice the connections, but two
replicas never have to agree on which to keep, and a test can put a proxy on any one direction.

`Send` appends to a bounded queue and wakes one writer, which takes everything that is waiting.
`BenchmarkRoundTrips` (200 bytes, loopback, a busy machine, three runs) gives 49-55 µs for a round
trip alone, and 1.6-1.8 µs for each with 256 in flight. We did not measure other designs.

## Telling a cut from a pause

A deadline on replies cannot tell them apart, and a short one would throw away the queues of a peer
that is only paused. The peer's kernel can: it acknowledges bytes for a paused process. So the control
lane has a 2 s `TCP_USER_TIMEOUT`, and takes the other lanes down with it. The bulk lanes do not have
one, because it also fires on a window that stays full, which for them is ordinary. (A pause long
enough to fill the control lane's window does cost a reconnect.)

What TCP cannot see, such as a stuck reader or a proxy that swallows bytes, is caught after 6 s
without an echo. Echoes answer bytes, not frames, so a large frame on a slow link keeps them coming.
That path has a test. The 2 s path needs dropped packets, and this package's tests cannot drop any.

## Certificates that do not expire

Nobody is at a substation to renew a certificate or set a clock, and an expiry would stop all nine
replicas in the same second. So certificates run from 1970 to 9999, and peers check them at a fixed
time. The price is that a stolen replica key means a new group. Clients' can be [revoked](41-revocation.md).

A seat is a DNS name that only that replica's peer certificate carries, so client and server
certificates from the same authority cannot speak as peers. The version and the lane are negotiated
in the handshake.

A replica whose host is given by name listens on every interface, since many systems resolve their
own name to loopback.
