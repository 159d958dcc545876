# gRPC and JSON share one client port, sorted by a peek at the socket

2027-01-04

**Problem.** Patroni and etcd3gw send JSON to the address that `MemberList` gives for gRPC, so one port must speak both.
And gRPC is most of what a request costs, so sharing the port must add nothing to that cost.

**How we knew.** Not recorded.

**Options.** (1) gRPC's `ServeHTTP` is the easy way, but gives up gRPC's own transport. (2) A multiplexer such as cmux
wraps each connection, and grpc-go shares read buffers only among bare `*net.TCPConn`s. Otherwise each of thousands of
idle controllers holds 32 KiB. (3) Peek at three bytes with `MSG_PEEK`, and hand over the socket itself. We measured
neither of the first two.

**Choice.** The third. Under TLS, ALPN decides, and we prefer HTTP/1.1, since curl offers both protocols and gRPC only
h2. The price is that without a wrapper we do not hear a connection close, so the limit on connections sweeps a list
instead.

**Wrong guesses.** That 256 stream workers are enough. That was the best setting for unary calls alone. But a keep-alive
stream holds its worker for life, so 1,000 connections took all the workers, and each call grew a new stack. We took
4,096, and [later](../speed/cut-cache-misses-and-packets.md) 1,024.

## Translate etcd's messages, or pass their bytes through?

Our messages mostly have etcd's field numbers, so replies could be spliced without decoding. In a profile of the `grid`
mix (15,000 ops/s, 1,000 connections, 4 cores, a busy machine), encoding replies took 0.19 s of the 4.8 s spent outside
the state machine, and system calls took 1.28 s. We kept the plain translation.

## Stream workers

In the same setup, two runs each:

| workers | CPU spent copying stacks | whole process, µs an operation | memory |
| --- | --- | --- | --- |
| 256 | 5.4%, 5.5% | 108, 111 | 442 MiB |
| 4,096 | 1.1%, 0.5% | 111, 107 | 459 MiB |

The difference in the total is within the noise. The total includes a stand-in backend that applies each request alone.

## Which errors are retried

clientv3 retries a read after any `Unavailable`, and a write only after two exact error texts. A refused write is safe
to retry, so it borrows one of those texts, "there is no connection available". A stock client then moves past a cut-off
replica with no error. A write whose outcome is unknown gets etcd's "request timed out".

## What the differential test found

The test compares Keelhaul with etcd 3.7.4 on random requests.

- Our bugs: the shortest lease was 1 s, not 2. And when one transaction put a key and deleted it, `prev_kv` showed the
  value in between.
- etcd's sort is not stable above 12 keys, so ties had to be left out of the comparison.
- etcd answers HashKV for some compacted revisions from a cache, so hashes are not compared.
- A way to crash etcd that we did not know: put `a`; in one transaction delete from `a` on and put `a`; compact at that
  revision; read `a`. etcd ends with "range failed to find revision pair". At first the test exited with no message,
  because we had silenced etcd's logger.

**Since then.** We found [a wrapper that keeps the shared buffers](../security/close-the-connection-that-holds-most.md).
