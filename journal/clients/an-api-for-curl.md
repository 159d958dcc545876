# Keelhaul's own API is also served as plain HTTP and JSON, on net/http

2027-01-08

**Problem.** Controllers run C and Python. etcd's JSON gateway gave them no add, no checksum, no token with a lock and no word of what an epoch lost. It renews a dead lease
with status 200, and its watches show life every 5 s.

**How we knew.** An independent tester wrote three controllers. Fifty Python threads made 40 adds a second on one counter, by swaps, against 4,800 in Go.
A setpoint came 19 s late while a replica hung.

**Options.** (1) More routes and fields in etcd's gateway, whose base64, protojson and wrong 200 must stay for etcd's clients. (2) gRPC in each language, which is a large
dependency for a small device. (3) An API of its own on net/http. (4) The same, with its sockets on the loop that serves gRPC. Only the third was built.

**Choice.** The third. It shares the lock queue, the charges for memory, the admission and the judging of seals with the other two APIs. The fourth would need an HTTP parser of our own, facing strangers.

**Wrong guesses.** That JSON would be the cost of a small call: our whole handler is 22% of the replica's time, and most of the rest is the socket, TLS and net/http. That the broker's reports of progress
would do as heartbeats if they only came sooner. That a reply could give any UTF-8 as text: a control character takes six bytes, which no charge for memory covered, so those go in base64.

## Heartbeats

A client takes silence for a failure, so each cause of silence had to be a failure. Three were not.

- A report was skipped after an event, which doubled the longest silence.
- A watch that is reading history got none. Its client would have moved on, begun again from the same stamp, and never caught up. It gets empty changes, which say how far it is.
- An overload refused the read behind the reports, so every controller would have added a TLS handshake to it. That one read goes ahead, as the look at revocations does.

All watches share that read. 2,000 idle watches under TLS took 0.28 of a core, and the longest silence was 0.48 s. 10,000 took 1.2 cores, and 0.63 s. That is 55 µs for each beat.
One beat a second would halve it, but a client would have to wait 1.5 s, which leaves half a second of the 2 s that a setpoint may be late.

## Cost

`BenchmarkCrowd` in `test/interfaces`: three TLS replicas and 50 callers on four cores of a crowded machine. All call one follower, each on its own connection, unless they share one Go client.
Each cell is the range of three runs. They vary by up to a factor of two, and more with the minute than with the API.

| | HTTP | clientv3 | Go client | one shared Go client |
| --- | --- | --- | --- | --- |
| adds a second, on one counter | 5,500 to 6,900 | | 8,100 to 9,800 | 8,400 to 11,400 |
| the follower's µs for an add | 162 to 226 | | 83 to 100 | 49 to 71 |
| for a put of 30 B | 85 to 187 | 73 to 155 | 75 to 173 | 62 to 151 |
| for a get of 30 B | 85 to 201 | 54 to 97 | 64 to 167 | 33 to 59 |
| for a put of 50 KB | 1,490 to 1,710 | 1,050 to 1,520 | 1,080 to 1,330 | 1,240 to 2,050 |
| for a get of 50 KB of letters | 356 to 452 | 166 to 244 | 172 to 235 | 152 to 222 |
| for a get of 50 KB in base64 | 408 to 532 | 148 to 229 | 147 to 235 | 144 to 215 |
| adds a second, 1,000 callers (one run) | 36,400 | | 28,600 | 100,500 |
| the follower's µs for one of those | 58 | | 36 | 7.5 |

In a quieter minute an add took 85 to 103 µs against the Go client's 58 to 63, at 11,000 to 12,300 a second against 10,700 to 11,700. A get of 30 B took 57 to 105 against 25 to 46.

The aims were half the Go client's rate, and twice gRPC's cost. Writes met both in the quieter runs. Reads miss the second, at 2.1 to 2.4 times the Go client's, and at up to 3.2 for large values in base64. A thousand callers that share one Go client also share its packets, and HTTP/1.1 has no answer to that.

The worst gap was a large get, where our test for plain text and the library's quoting each went byte by byte, and both ran twice for custody. `isVerbatim` takes eight bytes at a time, and then the value is copied.
By itself, in alternate runs, that took 464, 500 and 446 µs to 298, 306 and 267. Text with quotes still goes the slow way.
A pool of buffers took 344, 277 and 242 µs to 302, 206 and 249. That is within the noise, so it was removed again ("jsoncall: try spare buffers for large replies").
*Since then,* [base64 has become cheap, and fewer packets for a large reply did not help](../speed/large-reads-over-http-and-long-scans.md).

## JSON

Requests are read with `jsontext`, the tokenizer of Go's `encoding/json/v2`. Version 1 replaces bad UTF-8 in silence, and matches names in any case. Fields stay in the body until a call asks for them, so a large request can be translated twice
from bytes that have a checksum, and sixteen fields bound what a stranger can make it keep. Replies are appended, with the library's quoting.

## Producers on real replicas

Torture has three producers, which send each copy of a write through the Go client or over HTTP to any replica, and repeat a quarter of the answered ones. Five more clients put the HTTP API before its other judges.
All promises held in `chaos`, `power-cut`, `five-destroyed`, `all-destroyed` and 20 memory injections, on five replicas, with 10,965 answers to producers checked. No fault was found.
