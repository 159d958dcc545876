# Small batches go through the leader, and large batches go direct

2027-01-04

**Problem.** Should the leader send every batch, as in Raft, or should each replica send its own batches while the
leader orders their hashes?

**How we knew.** We [built both and measured them](build-four-trade-offs-both-ways.md). We have no finished run on a
slow link in which the leader sends every batch, because the benchmark's setting up took too long for our script.

**Options.** (1) The leader sends every batch. On one machine that saves a tenth of the CPU at 50,000 ops/s, and nothing
at the peak. On nine machines the `writes` peak was 126,000 against 122,000, one run each. On a slow link it cannot
work: a replica sends 39 Mbit/s at 40,000 ops/s, and the leader would send nine replicas' worth. Even a leader that only
kept trying to, on 100 Mbit/s, raised p99 from 49 to 83 ms. (2) Each replica sends its own. The price is an origin that
dies half way through sending, as when [four followers die](../protocol/ask-the-leader-for-a-missing-batch.md).

**Choice.** Both, by size and by link. The cost of a small batch is its message, so it goes with the entry while the
leader is a [hub](relay-votes-through-the-leader.md). The cost of a large batch is its bytes, so its origin sends it.

**Wrong guesses.** We had expected one of the two to win.

**Since then.** [Overturned](one-clock-for-the-group.md): every batch goes direct.
