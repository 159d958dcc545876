# A connection that loses packets asks for BBR and for quick resends

2027-01-10

**Problem.** Four replicas of nine, with the leader, lose 5% of their peers' packets. Up to a third of `grid` failed, though [the leader gave way](choose-a-successor-by-its-record.md) after about a second.

**How we knew.** From `bench/measure lossy`. At that loss CUBIC keeps about five packets in flight, which in 10 ms is little more than one link between peers needs. And a round is a short burst: if its last packet is lost, TCP waits 200 ms.

**Options.** Nine cheap replicas on one machine of 32 cores, 100 MB, `grid` at 50,000 ops/s from 20,000 TLS clients, with the loss for 7 s of 12. The rows took turns, three times. In the first turn the host took up to 5% of the processors.

| peers' connections | failed, % | p99 of the run, ms | the worst second's p99 |
| --- | --- | --- | --- |
| as before | 5.5; 1.5; 34 | | |
| BBR, once they lose packets | 26; 0.07; 13 | none; 508; none | |
| **BBR and a least wait of 20 ms, once they lose packets** | 0; 0; 0 | 393; 238; 307 | 508; 385; 389 |
| both, always | 0; 0; 0 | 201; 127; 127 | 352; 188; 158 |

**Choice.** The third row (`transport/lossy.go`). The fourth is better under loss, and on this rig it cost nothing when calm. But on small virtual machines [BBR's timers cost 43 ms at the median](thrift-when-cores-are-short.md), with clients' sockets
and peers' not measured apart, and a machine that its host holds up would resend in vain. The third row changes nothing until more than one packet in a hundred is lost. To try the fourth, make `lossy` always true in `lossWatch.wrote`.

**Wrong guesses.** That BBR was enough. An earlier trial, whose code was not kept, had failed nothing with BBR alone, but at 10,000 ops/s. At the full rate the wait of 200 ms matters as much.
The shorter wait alone was run only once, at 6,000 ops/s with large values on four busy cores: 0.13% failed, against 0.01% with neither and none with both.

The kernel may refuse either request, and the connection then goes on as before. The second row is what a kernel before 6.15 gives, unless the route has a shorter `rto_min`; that was not measured.
