# Reads: one replica with a proof, or a majority

**Question.** A flip in memory must not reach a reader. Either a majority executes the read and agrees on the result, or
one replica does, proving each chunk against a root that a majority has sealed.

**Built.** For the first, reads were put in the log like writes, so that all execute them and the root covers their
results. That also stores them, which a careful version would not; it would still send and execute each five times or more.

| ([how](51-four-trade-offs.md)) | one replica | all |
| --- | --- | --- |
| `grid` at 50,000 ops/s, p50 in ms | 8.2 | 10.0 |
| `grid` peak | 236,000 | 182,000 |
| `reads` peak on nine machines, one run each | 248,000 | 178,000 |
| CPU in that run, µs/op | 41 | 73 |

**Choice.** One replica. Applying is one thread and caps the peak, so work that every replica repeats is the dearest kind.
What it gives up is a second opinion on a flip between the proof and the reply's checksum.
