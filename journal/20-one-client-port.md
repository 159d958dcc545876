# One client port

**The problem.** Patroni and etcd3gw send JSON to the address that `MemberList` gives for gRPC, so one port must speak
both. And gRPC is most of what a request costs, so sharing the port must cost it nothing.

**Sorting connections.** gRPC's `ServeHTTP` is the easy way, but gives up its own transport. A multiplexer such as
cmux wraps each connection, and grpc-go shares read buffers only among bare `*net.TCPConn`s: 32 KiB each, otherwise,
for thousands of idle controllers. So we peek at three bytes with `MSG_PEEK` and hand over the socket itself. Under
TLS, ALPN decides, and we prefer HTTP/1.1, since curl offers both and gRPC only h2. The price: without a wrapper we do
not hear a connection close, so the limit on connections sweeps a list instead. We measured neither alternative. (Later we
found [a wrapper that keeps the shared buffers](42-hostile-clients.md).)

**Translate, or pass bytes through?** Our messages mostly have etcd's field numbers, so replies could be spliced without
decoding. In a profile of the `grid` mix (15,000 ops/s, 1,000 connections, 4 cores, a busy machine) encoding replies
took 0.19 s of 4.8 s spent outside the state machine, and system calls 1.28 s. We kept the plain translation.

**A wrong guess: 256 stream workers are enough.** That was the best setting for unary calls alone. But a keep-alive
stream holds its worker for life, so 1,000 connections took them all, and each call grew a new stack. In the same
setup, two runs each:

| workers | CPU spent copying stacks | whole process, µs an operation | memory |
| --- | --- | --- | --- |
| 256 | 5.4%, 5.5% | 108, 111 | 442 MiB |
| 4,096 | 1.1%, 0.5% | 111, 107 | 459 MiB |

The total is within the noise, and includes a stand-in backend that applies each request alone. We took 4,096,
and [later](57-cost-of-a-call.md) 1,024.

**Which errors are retried.** clientv3 retries a read after any `Unavailable`, and a write only after two exact texts.
A refused write is safe to retry, so it borrows one of them, "there is no connection available", and a stock client
moves past a cut-off replica with no error. A write whose fate is unknown gets etcd's "request timed out".

**What the differential test found.** It compares us with etcd 3.7.4 on random requests.
- Ours: the shortest lease was 1 s, not 2; and when one transaction put a key and deleted it, `prev_kv` showed the
  value in between.
- etcd's sort is not stable above 12 keys, so ties had to be left out of the comparison.
- etcd answers HashKV for some compacted revisions from a cache, so hashes are not compared.
- A way to crash etcd that we did not know: put `a`; in one transaction delete from `a` on and put `a`; compact at
  that revision; read `a`. It ends with "range failed to find revision pair". At first the test just vanished, because
  we had silenced etcd's logger.
