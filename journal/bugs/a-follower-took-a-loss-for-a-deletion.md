# A follower took a loss for a deletion

2027-01-09

**How it showed.** A tester destroyed a region's machines and rebuilt its group. That served, empty, before the restore. Each device applied "no setpoint", and overwrote the last known value on its disk.

**Cause.** A follower believed any read that found no key.

**Fix.** If the key is missing in another epoch than the one that it was last seen in, the follower asks for the epochs' records. If they may have lost it, the value stays, marked as lost, in the file too.
Only a write or a deletion ends that. The follower watches from the epoch's opening, so that it also finds a deletion that was made while the device was off.

**Test.** `lost_test.go` in `test/controllers`.

**Cost.** A deletion cannot be told from a loss if it came before the lossy epoch and the device missed it, or if history has been trimmed past it. The value then stays, marked. Earlier clients take a marked file for a damaged one, or for an unmarked one.
