# A full disk looked healthy, and two alerts misjudged

2027-01-06

**How it showed.** In a trial as a new operator, a replica with no room for checkpoints was `serving` under a green headline.
`KeelhaulNewEpoch` missed a restore, and `KeelhaulRestarting` fired when the clock was stepped.

**Cause.** Only the log told of the disk's errors. The first alert compared with the epoch of half an hour ago, which a young group
lacks. The second counted changes in the process's start time, which moves with the clock.

**Fix.** `/status` has `disk_trouble`, which `keelhaul status` and the dashboard show, and an alert on the free space warns beforehand.
`KeelhaulNewEpoch` also looks within the last half hour. `KeelhaulRestarting` goes by a monotonic uptime.

**Test.** `TestStatusSaysThatTheDiskIsFullForAsLongAsItIs`, and the last two cases of `deploy/alerts_test.yml`.
