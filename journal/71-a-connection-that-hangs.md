# A connection that hangs

**The problem.** In an audit, after random bytes in a worker, one stock client's connection answered nothing for 33 s. The
replica served everybody else, and its own probe, which makes a new connection each time, saw nothing.

**Reproducing it.** We kept 150 gRPC connections reading from one replica of three, with deadlines of a second, and ran
`keelhaul-lab inject memory --in heap --count 100 --bytes 8`, or each fourth time `counters --count 10`, every few seconds. About two in three
injections kill the worker, which cures everything. We noted each connection that got no answer for 5 s longer than most did.

**Options.** Only the last was built.
- *gRPC's keep-alive pings* rest on the same locks and the same writer, and are not sent while the client keeps calling.
- *A greatest age for connections* would have to be under 30 s: 700 handshakes a second in a region, and every watch resumed.
- *Check the state.* It is gRPC's and the runtime's.
- *Judge a connection by what its client sees, with witnesses that share none of its state.*

The **kernel** shows bytes that nobody has read for 8 s. We ask it about every descriptor, in case the process has
forgotten one. The **meter**, which [already followed HTTP/2's frames](42-hostile-clients.md), now keeps its own copy of the windows. It sees a
whole request with no answer, a queued message that could leave and does not, a client left without a window, and calls that
keep being given up with none answered. Nothing is owed while the client withholds its window, does not read, or has yet to
finish its request; and streams, locks and campaigns may wait for ever. The connection is ended by `shutdown(2)`, since `Close`
waits for its goroutines.

**A wrong guess: that the trouble is hangs.** With those witnesses, four connections still stayed useless. They *answered*, every
call, at once: `FRAME_SIZE_ERROR`, `REFUSED_STREAM`, or that the content type was `applicat~\xda\xe5`. A limit had rotted, or the table
of compressed headers. So the meter also counts calls that gRPC throws out, and ends the connection in the third second that has one.

| | injections | connections hit | ended by the replica, within 9 s | the rest: until the worker died, or for the 25 s that we waited |
| --- | --- | --- | --- | --- |
| before | 438 | 7 | 0 | 7 |
| with the witnesses | 450 | 9 | 5 | 4 |
| and with calls that are thrown out | 498 | 5 | 4 | 1, for 13 s, while the whole worker was being replaced |

**Later.** A client that merely kept calling a method that we lack was thrown out too. Now an unknown name counts only if it is
malformed, or one byte from a known one. The injections were not run again. And listing `/proc/self/fd`, with an `ioctl` for
each, took 22 ms a look at 10,000 idle descriptors. One `poll` for each 64 takes 2.3 (`BenchmarkLookAtSockets`, on a busy machine).

In the same spirit, the gate ends a connection whose account is impossible or whose rights have rotted, and the watchdog ends a
worker whose broker of watches has stopped going round.

**Not covered.** A goroutine that serves one stream, if it stops with nothing queued: that watch stays silent, and only
`progress_notify` would tell its client. A JSON connection has only the kernel for a witness.

## Restarting after a failed check: not built

Rot can lie unseen, and once crashed a worker 80 s later, while four others were down. So should a worker that has failed a
checksum restart when it is safe?
- It seldom knows. Of 888 injections into the heap, about 580 ended the worker and under 30 failed a check. What the checks cover is the store and the log,
  where rot is cured by a reload, and a flipped bit there says nothing of the heap.
- At once is not safe: memory is what mends a rotten disk, and on all nine it would turn a reload into a power cut.
- Later, one at a time, it trades a rare crash at a random moment for a certain absence of 10 s or more, soon after a fault,
  when another is likeliest. To wait for minutes of calm would have missed the one case that we saw.
