# An idle watch hears one heartbeat in five seconds, and a call that meets silence takes it along

2027-01-10

**Problem.** An idle device in Python or C used about 2.8 GB a month, and a stock client 0.4.

**How we knew.** A tester counted the traffic of 50 controllers, each with a lease of 10 s and one key that it followed.

**Options.** (1) A slower heartbeat. An earlier trial, whose code was not kept, chose 10 s, and a replica that hung then delayed a watch by 11 s. (2) The same, and a call that times out ends the quiet watches at its replica.
(3) Renewals on a stream, with no HTTP headers.

**Choice.** (2), with 5 s. The replica still checks its majority twice a second and ends the stream if it has none, so only a hang or a silent cut is noticed later.
A watch is ended only once it has had a heartbeat, so calls that time out behind a large snapshot cannot keep that from arriving. Python also sends a request in one packet, and three needless headers went.
Go keeps its second by default, since servers and our own fault tests rely on it, and has the setting.

**Wrong guesses.** None was recorded. The target is missed with a lease of 10 s, as that earlier trial had warned.

## Traffic

GB in 30 days, both ways: the kernel's counts for each client's sockets, and 52 bytes for each segment. Three replicas with TLS, on loopback, and no writes. All clients ran side by side, and each cell has three minutes in a row.
The old Python and C are those of b2c32617. Each follows one key.

| | lease of 10 s | no lease | lease of 30 s, refresh of 60 s |
| --- | --- | --- | --- |
| Python, old | 2.56, 2.63, 2.66 | 1.62, 1.67, 1.72 | 1.65, 1.71, 1.75 |
| Python | 1.28, 1.27, 1.26 | 0.42, 0.41, 0.42 | 0.46, 0.45, 0.46 |
| C, old | 2.67, 2.55, 2.57 | 1.58, 1.64, 1.68 | 1.63, 1.68, 1.72 |
| C | 1.53, 1.27, 0.90 | 0.42, 0.41, 0.40 | 0.46, 0.68, 0.46 |
| Go | 0.90, 0.89, 0.88 | 0.56, 0.56, 0.56 | 0.59, 0.56, 0.57 |
| Go, heartbeat of 10 s | 0.56, 0.55, 0.54 | 0.21, 0.20, 0.20 | 0.21, 0.21, 0.21 |

C's odd minutes are probably a second connection that came and went: its handshake counts, and a closed socket's counts are lost.
The columns give each change's gain. Without a lease it is nearly all the heartbeat's, 1.2 GB. The lease's own share fell from 0.95 to 0.85 GB, by the headers and the packet.

**What stands in the way.** That share is 1.1 KB a renewal: two digests, the group and a seal in each direction, stamps, and three packets. The whole target allows 510 bytes in that time. Only (3) can reach it,
and neither `http.client` nor libcurl over HTTP/1.1 is made to read a reply while it still sends.

## A replica that hangs

Seconds from stopping the watch's replica, and putting the key elsewhere, until the change came. Three runs each.

| | Python | C |
| --- | --- | --- |
| heartbeat of 0.5 s, as before | 0.9, 0.9, 1.0 | 1.1, 1.0, 1.1 |
| 5 s | 5.1, 5.0, 5.0 | 5.1, 5.2, 5.2 |
| 5 s, with a lease of 10 s | 3.6, 3.6, 3.6 | 3.7, 3.6, 3.7 |

The stop came up to 0.7 s after the heartbeat and the grant, so the worst case is that much longer.
