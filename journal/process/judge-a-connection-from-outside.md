# A connection is judged by what its client sees, with checks that share none of its state

2027-01-04

**Problem.** Corruption in gRPC's state can leave one connection useless while the replica serves every other client.
The replica's own probe makes a new connection each time, and so sees nothing.

**How we knew.** In an independent test, after random bytes in a worker, one stock client's connection answered nothing
for 33 s. We reproduced it: 438 injections hit 7 connections, and the replica ended none of them.

**Options.** Only the last was built. (1) gRPC's keep-alive pings. They rest on the same locks and the same writer, and
are not sent while the client keeps calling. (2) A maximum age for connections. It would have to be under 30 s, which
means 700 handshakes a second in a region, and every watch resumed. (3) Check the state. But that state is gRPC's and
the runtime's. (4) Judge a connection by what its client sees, from the kernel and from a meter beneath gRPC.

**Choice.** The fourth. In 498 injections 5 connections were hit, and the replica ended 4 of them within 9 s. The fifth
lasted 13 s, while the whole worker was being replaced.

**Wrong guesses.** That the trouble is hangs. With the checks for hangs, four connections still stayed useless. They
*answered* every call at once, with `FRAME_SIZE_ERROR`, with `REFUSED_STREAM`, or by saying that the content type was
`applicat~\xda\xe5`. A limit had been corrupted, or the table of compressed headers. So the meter also counts calls that
gRPC rejects, and ends the connection in the third second that has such a call.

**Since then.** The meter is overturned: the port [owns its connections](../speed/one-loop-for-clients.md), and checks their state itself. The kernel's witness stays.

## Reproducing it

We kept 150 gRPC connections reading from one replica of three, with deadlines of a second. Every few seconds we ran
`keelhaul-lab inject memory --in heap --count 100 --bytes 8`, or each fourth time `counters --count 10`. About two in
three injections kill the worker, which cures everything. We noted each connection that got no answer for 5 s longer
than most did.

| | injections | connections hit | ended by the replica, within 9 s | the rest: until the worker died, or for the 25 s that we waited |
| --- | --- | --- | --- | --- |
| before | 438 | 7 | 0 | 7 |
| with the checks for hangs | 450 | 9 | 5 | 4 |
| and with calls that gRPC rejects | 498 | 5 | 4 | 1, for 13 s, while the whole worker was being replaced |

## The checks

The **kernel** shows bytes that nobody has read for 8 s. We ask it about every descriptor, in case the process has
forgotten one.

The **meter**, which [already followed HTTP/2's frames](../security/close-the-connection-that-holds-most.md), now keeps
its own copy of the flow-control windows. It sees a complete request with no answer, a queued message that could leave
and does not, a client left without a window, and calls that keep being cancelled with none answered. The server owes
nothing while the client withholds its window, does not read, or has yet to finish its request. Streams, locks and
campaigns may wait for ever.

The connection is ended by `shutdown(2)`, since `Close` waits for the connection's goroutines.

In the same way, access control ends a connection whose memory account is impossible or whose rights are corrupt, and
the watchdog ends a worker whose watch broker has stopped running its loop.

## Later corrections

A client that merely kept calling a method that we lack was disconnected too. Now an unknown method name counts only if
it is malformed, or one byte from a known name. The injections were not run again.

Listing `/proc/self/fd`, with an `ioctl` for each descriptor, took 22 ms each time at 10,000 idle descriptors. One
`poll` for each 64 takes 2.3 ms (`BenchmarkLookAtSockets`, on a busy machine).

## Not covered

If a goroutine that serves one stream stops with nothing queued, that watch stays silent, and only `progress_notify`
would tell its client. A JSON connection has only the kernel's check.

## Not built: restarting after a failed checksum

Corruption can lie unseen. Once it crashed a worker 80 s later, while four other replicas were down. So should a worker
that has failed a checksum restart when that is safe?

- The worker seldom knows. Of 888 injections into the heap, about 580 ended the worker and under 30 failed a check. The
  checks cover the store and the log, where a reload repairs corruption, and a flipped bit there says nothing of the
  heap.
- Restarting at once is not safe. Memory is what repairs a corrupt disk, and on all nine replicas a restart would turn a
  reload into a power cut.
- Restarting later, one replica at a time, trades a rare crash at a random moment for a certain absence of 10 s or more,
  soon after a fault, when another fault is likeliest. Waiting for minutes without faults would have missed the one case
  that we saw.
