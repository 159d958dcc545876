# A restore gave up its lanes, one election at a time

2027-01-10

**How it showed.** In [a takeover of 2 GB on separate machines](../results/2027-01-10-past-the-tested-sizes.md), at 100 Mbit/s. After 15 minutes it had sent 1.5 GB, nearly all through one replica, at 1.8 MB/s. Through all nine it takes under 6 minutes.

**Cause.** A restore fills the replicas' links, and that costs about one election in every 5 s there. Some of those break every lane. A broken lane rested twice as long each time, up to 320 s, and nothing ever made that shorter.
At a reserve, a lane that had to connect again [could not be served at all](an-election-ended-a-takeover.md). We found that later, and do not know how much of the slowness each cause made. The table is from before that fix.

**Fix.** A lane that has carried a page begins again at 10 s. And the window goes by how much longer steps take than the quickest, where it went by fixed times that allowed a queue of 2 s.

| a minute of that restore, with the rests mended; one run each | steps in flight | MB/s | steps that failed | elections |
| --- | --- | --- | --- | --- |
| a queue of 1 to 2 s, about as before | 35 | 6.8 for 34 s, and then none | 33 | 12 |
| 350 to 700 ms, chosen | 23 | 7.3 | 27 | 13 |
| 200 to 400 | 14 | 6.4 | 18 | 13 |
| 100 to 200 | 6 | 3.8 | 2 | 15 |

**Test.** The case "many elections" of `TestASpreadRestoreFillsEveryLinkAndOutlastsDeadReplicas` takes 3.9 times the link's time, and took 7.1.

**Wrong guesses.** That a takeover had no lanes at all. That a shorter queue would end the elections: they go on with six steps in flight, and their cause was not traced. They lose nothing, since the group is closed meanwhile.
