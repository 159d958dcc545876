# Large values take vector instructions to base64, and long scans keep their second run

2027-01-08

**Problem.** Two interfaces missed their aims. A read over [the HTTP API](../clients/an-api-for-curl.md#cost) cost 2.1 to 3.2 times the CPU of one over gRPC, against an aim of two.
A scan of 5,000 keys through Keelhaul's client [took a tenth longer](one-loop-for-clients.md) than at `ad3443f`.

**How we knew.** The benchmarks in `test/interfaces`, and profiles of the replica under them.

**Options.** Each was built. The host took a third to a half of the machine, and the same build varied by half from one run to the next. So a group of three ran for each build, and the callers moved between them every second or less.

| a follower's µs for a call; 50 callers, 12 turns | add | get of 30 B | 50 KB of letters | 50 KB of other bytes |
| --- | --- | --- | --- | --- |
| HTTP, before | 175 | 140 | 531 | 731 |
| with `TCP_CORK` around a large reply ("listener: try corking the socket…") | 165 | 140 | 516 | 777 |
| that, and **base64 by `segmentio/asm`** | 173 | 140 | 537 | **570** |
| clientv3 | | 94 | 379 | 360 |
| Keelhaul's client, one for each caller | 100 | 80 | 347 | 325 |
| one that all share | 58 | 36 | 297 | 281 |

| a scan of 5,000 keys, ms; three times 160 | the quickest tenth | median |
| --- | --- | --- |
| `ad3443f` | 14.4; 13.8; 16.1 | 21; 25; 23 |
| keys allocated in blocks ("kv: try blocks of keys…") | 16.0; 14.8; 16.9 | 25; 22; 27 |
| one array of keys for all reads ("kv: try keeping a response's keys…") | 17.0; 15.3; 17.3 | 25; 24; 28 |

In three pairs of whole runs, the blocks were no quicker than the code without them.

**Choice.** Only the base64, in both APIs that speak JSON. By itself it takes 4 µs for 50 KB in place of 61, and a large reply is encoded twice. Its tables are made for each value, so they need no guard against rot.
The rest of HTTP's excess is net/http, and the SHA-256 of `Content-Digest`, which is 15% of a large get. Adds on one counter ran at 98% of the rate of separate Go clients, and 59% of a shared one's.
A crowded machine flatters these ratios, since it raises the cost of rounds for every API. [PERFORMANCE.md](../results/2027-01-10-figures-of-earlier-builds.md#interfaces) has the current ones.

**The scan stays slower.** Since `ad3443f`, each read runs twice, so that a bit that flips under it cannot reach the client (`kv/reread.go`). The second run is 27% of the replica's time in a long scan.

**Wrong guesses.** That the several writes of a large reply were dear for their packets. That a scan's 10,000 allocations mattered.
