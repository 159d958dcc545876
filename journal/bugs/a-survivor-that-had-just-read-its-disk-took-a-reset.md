# A survivor that had just read its disk took a reset

2027-01-10

**How it showed.** A new group began to start [up to a second later](two-first-epochs-in-one-second-could-fall.md), and `TestResetThatNeverCommittedYieldsToSurvivorsThatBoot` lost every write in one seed of 20.
Four survivors had booted beside a reset that had not committed. Each took its entry and set the whole history aside. The epoch announced the loss.

**Cause.** A replica judged whether anybody reached further than the reset by the statuses, its own included. That is made again only every few ticks, or when its summary changes.
So just after it had read its disk, it still saw itself as having nothing. In another seed three of the four did so, and the story passed on the fourth.

We first took it for [the race that a sibling story has](a-story-raced-the-survivors-against-a-reset.md). But the candidate had heard the survivors for 2 s, and still voted.

**Fix.** It works its own reach out afresh. In 20 seeds, all 80 survivors then kept their logs.

**Test.** `TestASurvivorOvertakesAResetBeforeItHasSaidHowFarItReaches` in `internal/consensus`, and the mutant `r2a`. The story is unchanged.
