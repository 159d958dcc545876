# One whole file system passed for another

2027-01-09

**How it showed.** A tester stopped replicas that had held a roll call on old disks, and mounted the newer disks in their place, without a boot. The only copies of a write were overwritten, and not set aside.
Empty file systems that were mounted on top of three stopped replicas' volumes counted as wiped disks, and the group opened without its data. And if their records were damaged, a restart of replicas with volumes opened a needless epoch.

**Cause.** The record leaves out the ID of a whole file system, so that a new disk heals unaided. So it could not say whether a start was on another volume, and the run directory's mark hid the volume's own. Nor did it show that the former volume was still there, below.

**Fix.** A label in the run directory names the file systems that its mark is of. A start on other files is a boot, and a start on the same is none, whatever the record says. The label is written within a second of the mark; until then the record decides.
The record also counts the volumes that lie below at the same point. One more hides the files, and one fewer means that they are missing.

**Test.** `TestAFileSystemThatTakesAnothersPlaceBetweenTwoProcessesIsSetAside`, `TestEmptyFileSystemsOnTopOfTheVolumesAreNoWipedDisks` and `TestRecordsThatAreDamagedBetweenTwoProcessesOpenNoEpoch` in `internal/server`; `TestTheRunFileIsKeptForTheVolumesOnItsLabel` in `volumes`.
