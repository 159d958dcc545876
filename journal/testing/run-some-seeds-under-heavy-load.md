# One seed in 26 runs under heavy load, with slow disks and real limits

2027-01-04

**Problem.** What makes a seed cheap also hides bugs: tiny limits, actors that empty their mailboxes in no time, and 70
requests a second.

**How we knew.** Eighty thousand seeds had held, and then a reading of the code found three bugs that needed almost no
corruption. One batch that was given up made a replica fail writes every three seconds for ever. With a long log a reset
came late, or never. Writes that piled up behind a stalled disk stayed piled up.

**Options.** (1) More seeds. They would not have found these bugs. (2) A class of seeds under heavy load. Such a seed
costs 1.74 s against 0.35 s, on a busy machine.

**Choice.** The second: one seed in 26 is of the class `strain`, so the mean cost rose by 15%. The three bugs are
mutants now. Of the 78 such seeds among the first 2,000, they fail 5, 3 and 4
(`go run ./internal/sim/mutants -all -seeds 2000 y`).

**Wrong guesses.** Three, told below: we scaled a limit down without scaling the load, we began to watch a group too
early, and we relied on the promise of 30 s to catch a late reset.

## The class

A seed of `strain` has the faults of another class, and besides:

- a steady 170 to 330 writes a second, through one or two replicas that hold requests back as the server's batcher does;
- a write to disk that takes up to 25 ms, and an entry that takes up to 1 ms to apply, one at a time;
- disks that stall and hosts that slow down for up to 6 s, and a majority that pauses for 3 s;
- the windows that ship, or half of them, and up to a thousand entries between checkpoints;
- sometimes one early put lost from every disk, after which service must be back within 7.5 s.

Once the group has converged, and the last messages that the faults delayed have arrived, it is watched for 3.5 s. No
request may fail or take over 250 ms, and no writes may be queued for a disk. The other classes are as they were.

## What it found

Three more bugs in the first 850 seeds. Each cost time, and none gave a wrong answer. Each has a scripted test in
`strain_test.go`.

- **Writes put off a reset.** Any batch that arrived made a replica with a long log say that it was checking its log
  again, and a replica with complete data accepts writes even without a leader. One reset came after 20 s, though its
  wait is 10. No check failed: we saw it by reading the slowest recoveries.
- **An outbox drained too slowly.** Batches that a leader had missed were sent again a sixteenth of an entry at a time,
  for the sake of full links. After an outage that was so slow that all of them were given up. On a link with no queue,
  an entry's worth now goes at once.
- **An outbox waited for a batch that would never come.** A replica that restarted numbered its batches after an entry
  that then lost to another entry. The batches waited three seconds for the batch in the lost entry. They are now given
  up after 0.4 s.

## The wrong guesses

- We first scaled the number of unlinked entries that a tick looks through with the log, down to 8. But the load was not
  scaled, so the unlinked entries grew as fast as their review was put off, and a replica took 18 s to catch up. The
  real limit is 2,048, far more than arrive in a tick. It is 32 in this class.
- We first began to watch as soon as the group had converged. A heartbeat that had been delayed for seconds then cost
  one batch 260 ms. That is no bug, since the fault was not over.
- The 30 s alone never caught the late reset, in 115 seeds. It took the longest log, and the proof's own tighter bound.
