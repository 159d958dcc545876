# The promises again, and more seeds

2027-01-06. Every run was on one machine, with each replica its own process. The machine was overloaded for most of the time, so the times are only a guide.

## The promises

[PROMISES.md](2027-01-07-the-77-promises.md) has the verdict on each. Two independent testers ran the suites of [the last check](2027-01-06-the-third-check.md), with fresh seeds, and more: two releases in one group,
salvages under load, and backups, locks, certificates and restores in storms.

| commit | held | broken | acknowledged writes checked |
| --- | --- | --- | --- |
| `dc00336` | 39 | 38 | 571,987 |
| `46c60f9` | 40 | 37 | 411,359 |

- No write was lost unannounced, except in the known issue where all holders of a write boot on old disks.
- P54 and P73 came to hold. P5 now counts as broken, since the known issues have come to list a stolen hash key.
- At `46c60f9` the scripts of all mended bugs passed, two of them only when repeated on freer cores. One had not set its case up, and the other met [late watches](../bugs/many-watches-that-open-while-their-keys-change-are-late.md).
- After eight of nine were wiped, service once took 37 s.
- Not tried: full size, the systemd unit, and links that delay or reorder packets.

The code has changed since, each time for a fault that a tester found:

- [A checkpoint follows every reset](../bugs/a-lost-chunk-cost-all-writes-since-an-earlier-epoch.md), also after an upgrade or beside a full disk.
- [The right history is set aside](../bugs/leftovers-of-an-earlier-epoch-were-set-aside.md) after an earlier epoch.
- [The gathering of watches is undone](../bugs/watches-that-resume-in-turn-each-read-the-history.md), and [a waiting queue is charged](../bugs/a-queue-that-waited-for-history-was-not-charged.md).
- [A failed revocation is never dropped](../bugs/a-failed-revocation-was-dropped-for-a-weaker-one.md).

## Cost

Peak throughput with nine replicas and 500 MB, three runs each on one machine that ran nothing else: a median of 127,485 operations a second at `9a73cd8`, against 125,990 at `bcd4f00`. That is within the spread.

## Seeds

Three seeds of the class `strain` had failed, out of a few thousand. Each had a cause of its own: [a peer that had gone](../bugs/a-fetch-waited-for-a-peer-that-had-gone.md),
[lost fetches](../bugs/a-lost-fetch-was-repeated-only-after-4-seconds.md), and [an old batch](../bugs/a-batch-of-an-ended-process-failed-a-later-write.md).
Since the last was mended, over 6,000 fresh seeds of that class and 16,000 of the others have held, on several commits from `982b2aa` on.

At `ba58617`, 149 of the 212 stories were told on 300 seeds. Five failed on some:

- Two stories, on 5 seeds in all, got no answer to a put that was sent just after a long outage. In the one seed that we looked into, a batch that had been given up took its number, and that seed fails at `dc00336` too. No confirmed write was lost.
- Three were tests of known issues. One did not show its bug on 2 seeds. One forged a state just as it was loaded, which the checker took for the system's doing. In one the growing log, which was its bug, passed the checker's bound on the disk.
