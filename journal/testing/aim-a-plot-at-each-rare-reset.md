# A plot aims at each rare kind of reset

2027-01-10

**Problem.** Each of the gate's two sets of seeds must reach every kind of repair and reset. Some kinds were so rare that a set could miss them by chance, and
[going on to more seeds](go-on-to-more-seeds-for-a-rare-reset.md) let a kind become three times rarer unnoticed.

**How we knew.** In 1,425 fresh seeds `reset-hopeless` came 3 times, `salvaged-part` 4 times and `reset-precaution` 12 times. The next rarest came 24 times.

**Options.** (1) Add the plots to those that corrupt a majority. Every seed of the class `plots` would then end differently, and each old plot would be rarer.
(2) Give them the fifth of that class which had no last plot. (3) Let those seeds run to their end as before, and then go on to a rare plot and end again.

**Choice.** The third, so every seed still runs all that it did. We first built the second. A tester of the changes saw that no seed of the class then came to its last power cut under the strict checks.
The 260 seeds of that class below 1,439 reached `reset-hopeless` in 11, `salvaged-part` in 16 and `reset-precaution` in 19, so 3,000 seeds expect over 20 of each. The gate's loop is gone.

**Wrong guesses.** That spoiling random passages of every checkpoint would do for `salvaged-part`. It reached that in none of 10 runs, since most of those bytes are of no checkpoint that is needed.
The plot now writes a value, waits until no log has it, and spoils that as well.
