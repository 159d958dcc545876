# The default for `old_disks` is the largest minority

2027-01-06

**Problem.** The first promise is that an acknowledged write survives the corruption of any minority. With `old_disks` at 2
of nine, three old disks could cost a write, in an announced epoch.

**How we knew.** The review of consensus showed it on nine processes, with three old disks and with four.

**Options.** Keep 2, which [waits far less](the-default-for-old-disks-stays-at-two.md), and narrow the promise. Or take 4, and
wait after a blackout for every machine. No rule can do both, since the replicas that are present hold the same bytes either way.

**Choice.** 4, or in general the largest minority. A wait can be ended by an operator, and a lost write cannot be undone. The lower
values stay as a setting. The wait says whom it is for and how to end it, in `/readyz`, `keelhaul status`, the log and an alert.

The price is high. A blackout that breaks one power supply stops the group until that machine returns, is replaced, or is given up.
With the middle set of assumed rates, the earlier page's model has the group wait for 432 minutes a year, against 24. That model
does not know that a wait which ends by replacement now opens an epoch, so at 4 it counts too few epochs and too many silent losses.

**Wrong guesses.** That a default may be chosen by expected cost, when it decides whether a promise holds.
