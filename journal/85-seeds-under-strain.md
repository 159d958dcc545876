# Seeds under strain

Eighty thousand seeds had held, and then a reading of the code found three bugs that needed no corruption to speak of.
One batch that was given up made a replica fail writes every three seconds for ever. With a long log a reset came late,
or never. Writes that piled up behind a stalled disk stayed piled up. All three hid behind what makes a seed cheap:
tiny limits, actors that empty their mailboxes in no time, and 70 requests a second. More seeds would not have found them.

## The class

One seed in 26 is now of the class `strain`. It has the faults of another class, and besides:

- a steady 170 to 330 writes a second, through one or two replicas that hold back as the server's front does;
- a write to disk that takes up to 25 ms, and an entry up to 1 ms to apply, one at a time;
- disks that stall and machines that slow down for up to 6 s, and a majority that pauses for 3 s;
- the windows that ship, or half, and up to a thousand entries between checkpoints;
- sometimes one early put lost from every disk, after which service must be back within 7.5 s.

Once the group has converged, and the storm's last stragglers have arrived, it is watched for 3.5 s. No request may
fail or take over 250 ms, and no writes may be queued for a disk. The other classes are as they were.

Such a seed costs 1.74 s against 0.35 s, on a busy machine, so the mean rose by 15%. The three bugs are mutants now.
Of the 78 such seeds among the first 2,000, they fail 5, 3 and 4 (`go run ./internal/sim/mutants -all -seeds 2000 y`).

## What it found

Three more in the first 850 seeds. Each cost time, and none an answer. Each has a story in `strain_test.go`.

- **Writes put off a reset.** Any batch that arrived made a replica with a long log say that it was checking again, and a
  whole replica takes writes even without a leader. One reset came after 20 s, though its wait is 10. No check failed: we
  saw it by reading the slowest recoveries.
- **An outbox crept.** What a leader had missed was sent again a sixteenth of an entry at a time, for the sake of full
  links. After an outage that was so slow that all of it was given up. On a link with no queue an entry's worth now goes.
- **An outbox waited for nobody.** A replica that restarted numbered its batches after an entry that then lost to another.
  They waited three seconds for the batch in that entry. They are now given up after 0.4 s.

## Wrong guesses

- We first scaled the number of strays that a tick looks through with the log, down to 8. But the load was not scaled, so
  the strays grew as fast as the review was put off, and a replica took 18 s to catch up. The real limit is 2,048, far
  more than arrive in a tick. It is 32 here.
- We first began to watch as soon as the group had converged. A pulse that had straggled for seconds then cost one
  batch 260 ms, which is no bug: the fault was still on its way.
- The 30 s alone never caught the late reset, in 115 seeds. It took the longest log, and the proof's own tighter bound.
