# One replica executes a read, and verifies it against a sealed root

2027-01-04

**Problem.** A flipped bit in memory must not reach a reader. Either a majority executes the read and agrees on the
result, or one replica executes it, and verifies each chunk against a root that a majority has sealed.

**How we knew.** We [built both and measured them](build-four-trade-offs-both-ways.md). For the first, reads were put in
the log like writes, so that all replicas execute them and the root covers their results. That also stores the reads,
which a careful version would not. A careful version would still send and execute each read five times or more.

**Options.** One replica, or all:

| | one replica | all |
| --- | --- | --- |
| `grid` at 50,000 ops/s, p50 in ms | 8.2 | 10.0 |
| `grid` peak | 236,000 | 182,000 |
| `reads` peak on nine machines, one run each | 248,000 | 178,000 |
| CPU in that run, µs/op | 41 | 73 |

**Choice.** One replica. Applying entries is one thread and caps the peak, so work that every replica repeats is the
costliest kind. What this gives up is a second opinion on a flip between the chunk's verification and the reply's
checksum.

**Wrong guesses.** Not recorded.
