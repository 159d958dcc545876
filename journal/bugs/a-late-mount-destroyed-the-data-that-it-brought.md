# A late mount destroyed the data that it brought

2027-01-09

**How it showed.** An independent tester of the core started three replicas before their volumes, with no record of those, so that they opened an empty epoch. The volumes were then mounted.
Nothing was set aside, and after 120 MB of writes a confirmed value was in no file.

**Cause.** A running replica took the files that had appeared for its own, damaged, and wrote over them. Only a start sets a history aside.

**Fix.** If a path comes to lead to another volume that has files, nothing more is opened, and the server starts again within its process (`volumes/changed.go`). An empty volume needs no start, which would cost the state in memory.

**Test.** `TestVolumesThatComeUnderRunningReplicasHaveTheirHistoriesSetAside` and `TestOnlyAVolumeThatComesWithFilesTakesANewStart`.

**Since then.** No missing volume is given up, and [one rule](../storage/files-out-of-reach-are-a-machine-that-is-off.md) has replaced these cases and some of their tests.
