# A plot aims at each rare kind of reset

2027-01-10

**Problem.** Each of the gate's two sets of seeds must reach every kind of repair and reset. Some kinds were so rare that a set could miss them by chance, and
[going on to more seeds](go-on-to-more-seeds-for-a-rare-reset.md) let a kind become three times rarer unnoticed.

**How we knew.** In 1,425 fresh seeds `reset-hopeless` came 3 times, `salvaged-part` 4 times and `reset-precaution` 12 times. The next rarest came 24 times.

**Options.** (1) Add the plots to those that corrupt a majority. Every seed of the class `plots` would then end differently, and each old plot would be rarer.
(2) Give them the fifth of that class which had no last plot. All other seeds run as they did.

**Choice.** The second. 3,000 seeds expect each plot 36 times. In a sample of 100 seeds of the class, the 19 that had one of the three each reached its kind. The gate's loop is gone.

**Wrong guesses.** That spoiling random passages of every checkpoint would do for `salvaged-part`. It reached that in none of 10 runs, since most of those bytes are of no checkpoint that is needed.
The plot now writes a value, waits until no log has it, and spoils that as well.
