# The state machine comes before the checkpointer, and a replica that lags sends its requests on

2027-01-10

**Problem.** On nine separate cheap machines `grid` at 50,000 ops/s had a p50 of 84 to 120 ms and a p99 of 290 to 430, where the limit is 37. And two machines that lost half of their cores cost far more than their share.

**How we knew.** A trial build timed each stage of a batch on every replica. The state machine had work for three quarters of the time. A checkpoint, every 22 s on all nine at once, tipped it over for 4 s.
And the clients of the slowest machine waited for its own state machine, until that was 32 entries behind, which is half a second.

**Options.** In the trial, letting the checkpointer wait for the state machine took the clients' p99 from 495 ms to 303. Letting the state machine yield to the other goroutines took it from 282 to 524.

**Choice.** The first, and to forward by the time that a replica is behind. A starved replica that forwards rests its state machine.

**Wrong guesses.** That the node and the log writer needed priority.
