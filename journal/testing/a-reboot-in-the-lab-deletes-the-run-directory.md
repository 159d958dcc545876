# In the lab, a reboot is a kill that deletes the run directory, and a restore is no reboot

2027-01-05

**Problem.** The rule that a vote does not outlive a boot had run only in the simulator. On real processes every fault
was a kill, so nothing tested a roll call, a precautionary epoch or a wait.

**How we knew.** The outside check's `one_old_disk`, in `test/witness`, was a known failure. The new tests in
[test/boots](../../test/boots), run against the program from before the rule, gave: a read without 10 acknowledged writes
after one old disk; 633 of 5,000 keys left after a 4 s pause of the survivor late in a refill; and no service for the
45 s that one disk hung.

**Options.** (1) Make every restore of old files a reboot, as it mostly is in the field. Then the copy of the mark in
the run directory is never what catches the old disk. (2) Keep the two apart, and run each old-disk test both ways. For
a disk that hangs: a FIFO, which a replica ignores because it is no regular file; FUSE, which needs a library and a
mount; or a file lease, which makes `open` block for 45 s and needs no privilege.

**Choice.** Option 2, and file leases. A wipe and another replica's disk always come with a reboot. A forged mark is
written to the run directory too, since a good copy there could undo the forgery. Each test has a client that writes
throughout, and reads every acknowledged write back.

**Wrong guesses.** We expected the hung disk to pass, as it did in the simulator. It did not; see below. We expected a
full disk after a power cut to make the others wait for good. They rightly open a precautionary epoch, because that
replica still says what it holds. We expected one epoch record after the pause in a refill. There are two, since the
pause ends the first reset, but clients see only the second. Those two new tests now demand what is described here.

## What real processes found

- **A hung checkpoint still held up a reset.** The group waits for a starting replica while its count of reads grows,
  and the scrubbing of its log kept that count growing. Reads now count only while neither the log's nor the
  checkpoints' goroutine is stuck.
- **A group that waited for a full disk named nobody.** It now names that replica.
- **`keelhaul status` did not say for whom the group waits.** It now prints each replica's reason for refusing requests.
- **`/status` showed a forged digest beside `serving`,** for a moment, in the outside check's `outvoted_witness`. The
  forgery had hit the copy of the root that the page is made from. The page now verifies the majority's signatures on
  that root.
- **The lab's own search of `/proc`,** each second for each replica, is now skipped while the replica's first process
  lives.

## Changes to existing fault tests

No limit, timing or expectation changed. Torture's random outages gained reboots, and its corruptions gained old disks
and damage to the run directory, so a given seed now draws other faults than before. The injector's `wipe`, torture's
foreign disk and the demo's power cuts are now reboots. The outside check runs `one_old_disk` by default.

## Numbers

Nine replicas with about 50 MiB of state, on a busy shared machine. After a power cut with all nine back, writes stalled
for 0.8 to 1.9 s. With two dead they stalled for 15.5 to 16.0 s, and nothing was lost. A kill is not a real power cut:
unsynced writes survive it.
