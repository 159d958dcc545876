# Cut a mirror's power at any change, and judge by true times

2027-01-10

**Problem.** The mirror's seeds stopped it in good order, and imitated a power cut by appending a torn frame. They judged a restore by the mirror's own labels.

**How we knew.** No test would have failed had a sync been left out.

**Options.** (1) Move the mirror onto `disk.Dir`. That has no folders, makes each name last at once, and has no locks, so it would hide a missing sync of a directory.
(2) Put only the mirror's five kinds of change behind an interface, and leave its readers on real files.

**Choice.** Option 2. In the test each file's bytes go to the simulator's disk, which tears what was not synced, and each change of a name may be undone until its directory is synced.
A seed cuts the power at a random change, fills the disk, steps the clock, replaces the disk, opens epochs, and copies files one by one beside the running mirror, breaking off at times.
The judge has the true time of each write. A restore must have all of over 2 s before its time and none after, with the group's exact content, or be refused. No write older than the mirror's lag may be lost with the power, and the mirror must recover.

    go test ./internal/mirror -run SimulatedDisk -seeds 300

That takes 100 s. It had 2,245 power cuts with a cut to lose, and gave 8,203 restores. It refused 15,797 times, which were drawn without regard to outages and wrong clocks.

**Wrong guesses.** We expected the power cuts to find something. They did not, but the true times [did](../bugs/an-idle-cut-stood-for-writes-that-it-lacked.md).
