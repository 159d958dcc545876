# A peer that had restarted did not show a resumed machine the missed time

2027-01-09

**How it showed.** An independent tester of [the rule for resumed machines](a-resumed-machine-hid-a-write.md) ran one replica of three under QEMU. The peer that had missed a write was killed and started again, and not cut off.
The resumed machine kept its vote, and the two gave a stale read in the same epoch.

**Cause.** A new process starts its beats at random, so they cannot leap.

**Fix.** A status has the machine's uptime, beside its wall clock. Each replica remembers both from when it last heard a peer as a voter, and counts no vote of that peer's next process until it has compared them (`thawclocks.go`).
If both have advanced by a second more than its own uptime, and an eighth, that is a leap. So to set a clock causes none. If the peer has booted and been admitted meanwhile, its wall clock alone counts.

The tester's script gave the stale read on the last release. Now the two were in doubt, and kept the write and the epoch once the holder returned (one run of each).

**Wrong guesses.** The wall clock alone needs no new field. But then to set the clock of a stopped replica, beside a dead one, would put three in doubt. A step of the machine's own wall clock would do the same, so that is not used either.

**Test.** `TestMachineResumedFromASnapshotHidesNoWriteFromPeersThatHaveRestarted`, three more variants of `TestBareMajorityTakesNoOtherFaultForAResumption`, and the mutant `vf`.

**Cost.** Up to five bytes in each status, in format 6.
