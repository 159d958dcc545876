# A restore opens its epoch above the backup's, and checks the content first

2027-01-05

**Problem.** An epoch takes its number from the clocks. A backup from a group whose clocks had been fast could go into
no sound group, because the new epoch would have been lower. And a restore deleted the old keys before it found out that
the backup's content was invalid.

**How we knew.** In a security review two of three clocks were ten years ahead when an epoch opened. No log mentioned
it, and a new group answered the backup with "set the clocks". A file with right checksums and an empty key passed
`restore --check`, and `--replace` left the group empty.

**Options.** For the epoch: (1) a flag that restores below the backup's epoch, so that the epoch and index fall for
clients that move over; (2) have the clock read the backup's epoch during a restore, which fails beyond 2077, where
readings are clamped; (3) let each replica raise its own next era, but the replicas that grant a pre-vote must agree
within 2 s, and one that has not applied the restore would not; (4) exchange the backup's epoch as clocks are exchanged,
and take the median.

**Choice.** (4): one number in the status. Replicas that hear each other agree on it, and a damaged minority cannot move
it. A replica warns when its clock is a minute from the median, or behind the epoch. `Verify` runs the group's own
validation on each step, and compares the keys, leases and size with the summary.

**Wrong guesses.** At first `keelhaul backup` ran the same strict check on the file that it had just written, and would
have deleted a file that failed. That file may be the last copy of the data, so saving checks only the checksums.

## What is left

An epoch that is ahead of the clocks falls if every replica then loses its disks. A backup's epoch must be before the
year 2125, so that it is within every clock's horizon. If a majority of those present have not applied any of the
restore when it ends, the epoch comes from the clocks; the command sees that, and asks for the restore to be run again.
