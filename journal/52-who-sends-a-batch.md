# Who sends a batch

**Question.** Should the leader send every batch, as in Raft, or each replica its own while the leader orders hashes?

**Measured** ([how](51-four-trade-offs.md)). On one machine the leader's sending saves a tenth of the CPU at 50,000 ops/s,
and nothing at the peak. On nine machines the `writes` peak was 126,000 against 122,000, one run each. On a thin link it
cannot work: a replica sends 39 Mbit/s at 40,000 ops/s, and the leader would send nine replicas' worth. Even a leader
that only kept trying to, on 100 Mbit/s, raised p99 from 49 to 83 ms. I have no finished run of the pure form there: the
benchmark's setting up took too long for my script.

**Choice.** Both, by size and by link. A small batch costs a message, so it goes with the entry while the leader is a
[hub](50-hub.md). A large one costs its bytes, so its maker sends it. I had expected one of the two to win.

**The price** of each sending its own is a maker that dies half way: see [four followers](56-four-followers.md).
