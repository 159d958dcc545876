# A volume that came back stopped a bare majority

2027-01-09

**How it showed.** An independent tester of the core had r1 give its volume up, and r2 wait for its own, while r1 and r3 served. The operator mounted r1's, and then r2's.
The group stood still for 25 s, and opened an epoch that said that it may have lost writes. The fix by which a returning volume does not speak for the files that it hides had brought that in.

**Cause.** r1 reached its files only by their paths, so it stored nothing once they were hidden. r2 had booted, and no majority was left to admit it. That is a boot beside a disk that takes no writes, which ends in a precaution.

**Fix.** A replica that does without a volume reaches its directories through descriptors (`disk/door.go`), which a mount does not affect. It goes on with them until a majority serves without it.
Only then does it stop storing, wait until that majority has caught up, and take the volume (`server/makeshift.go`). If its process restarts meanwhile, it waits as before.

**Test.** `TestAReplicaThatIsNeededGoesOnWithTheFilesThatItsVolumeHides`.

**Cost.** While a replica does without its volume, errors of its files name `/proc/self/fd`, and it does not shelve a directory that cannot be read.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
