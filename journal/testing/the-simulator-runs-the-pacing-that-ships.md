# The simulator runs the pacing that ships, and pins no seeds

2027-01-08

**Problem.** The rules for when a node speaks, which fetches it sends and when reads run lay in the server, beside its clocks and goroutines. The simulator
never ran them. It held a node's messages back in a tenth of its steps, at random, and never let an entry overtake a read.

**How we knew.** By reading. The proof listed those rules among the things that rest on tests alone, and we were about to rewrite them for speed.

**Options.** Nothing was measured.

- Put the rules in the node. It would then need a finer clock than its tick, and every bound in the proof counts ticks.
- Keep them outside the node, but pure: a time is an argument. The server and the simulator each supply a step, a queue of requests and a clock.

**Choice.** The second, as `internal/replica/pace`. Its state is part of the simulated process, so it is scrambled with the rest. A request waits in the mailbox until
the pacer takes it, as it does in the batcher. On a slowed machine each read seems to take a tick, so entries overtake reads. The batcher itself is still not simulated:
it has callbacks, locks and metrics, and each simulated request is a batch of its own.

**Wrong guesses.** None recorded.

## The pinned seeds

Five tests each replayed a seed that had once failed. Any change to the simulated code gives a seed another course, so they would have passed for nothing.
Each is a story in `rare_test.go` instead, and each story failed in all three of its runs when its rule was taken out.
