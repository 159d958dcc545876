# A boot beside a very slow disk costs an epoch

2027-01-07

**How it showed.** An independent tester froze one file system of three, and thawed it for a moment every 3, 6 or 9 s. After a blackout the group opened an epoch in 4 of 7 runs, and after a reboot
of one other machine in 5 of 7, against P24. The key that was checked was kept. In the other two runs with a reboot, no put succeeded for 35 s; the machine was overloaded.

With a thaw every 0.3 s the epoch stayed. So it did in six runs in which the disk hung for 17 or 30 s without a break: such a worker is killed after 12 s, and the group then waits for it in doubt.

**Cause.** A roll call needs every seat's promise on disk. A replica whose promise has been on its way for 2 s counts as unable to write, so after 15 s of that a precaution opens,
as it does [beside a full disk](a-boot-beside-a-full-disk-still-costs-an-epoch.md). Each write ends before the watchdog would stop the worker.

**Fix.** None was tried. A longer wait would save the epoch on some disks, and miss the 30 s in which a majority must serve.

**Test.** `TestKnownBugABootBesideAVerySlowDiskCostsAnEpoch` in `internal/lab/sim`, which is expected to fail.

**Since then.** [Every roll call opens an epoch](../protocol/every-roll-call-opens-an-epoch.md), so this is no longer a fault.
