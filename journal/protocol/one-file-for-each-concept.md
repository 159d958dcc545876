# The consensus package has one file for each concept

2027-01-05

**Problem.** We aimed at a protocol of 3,000 lines, to be read in one sitting. It had 5,237, and 186 methods on one
type.

**How we knew.** By those counts, and by where things lay. The roster was in `leader.go` and `commit.go`, and the
handling of split state hashes was in `seal.go`. The type that held the mark also held the timer for listening after a
start, and the log's garbage.

**Options.** (1) Delete something. Safety does not need the 330 lines of [the
hub](../speed/relay-votes-through-the-leader.md), [the fetching of late
batches](resend-only-when-a-stream-has-stopped.md) and [the settling on one
checkpoint](../healing/settle-on-one-checkpoint-to-fetch.md). But each was added for a measured collapse or for a
quarter of the CPU, so they stay. (2) Packages for election, log and reset. Nearly every rule reads three or four parts:
whether to become a candidate depends on the log, the checkpoints, the reset decision and the failure detector. Packages
would have turned those reads into interfaces or copies, and a copy is one more thing that can be corrupted. (3) A file
for each concept of the design, with its state beside its rules.

**Choice.** The third. The package became longer, not shorter, since names and comments cost lines. `doc.go` lists the
files in the order of a request's path, then leadership, then repair, and last what a reader may skip. A test now fails
if a document cites a function that has moved.

**Wrong guesses.** We expected our own reading to find bugs. It found none. An outside reader who tried to [break each
comment](verify-memory-before-irreversible-steps.md) found nine.

## How we knew that nothing changed

The change took two commits. The first only moved and split functions, and the traces of 240 seeds stayed the same line
for line. That made it safe to take apart conditions that we no longer fully remembered. The second commit moved fields.
The simulator finds fields by reflection, so 52 of those seeds, which scramble memory, then took other courses.

**Since then.** The package was split after all, into [parts that each write only their own fields](each-part-writes-only-itself.md).
