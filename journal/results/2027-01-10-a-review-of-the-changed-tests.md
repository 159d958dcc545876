# A review of the changed tests, and of what is left open

2027-01-10

A reviewer, a model that had written none of it, read the changes from `00e228b` to `1ab0bc8`.

## Changed tests

| test | verdict |
| --- | --- |
| The check of losses beside a landmark | Stricter. `TestALandmarkExcusesNoNeedlessLoss` now shows it firing, and fails without it. |
| The story of `lm6` | As strict. One stale landmark is now overruled, so it needs two. `lm7` has the single one. |
| The stories of `ga` and `wi` | **Weaker:** both passed with only the lineage broken. They now check the lineage too, and fail. |
| `TestAnEpochThatIsForgottenStillSaysWhatWasKept` | **One check could not fail,** since a later write replaced the key. Mended, and it passes. |
| `TestAMinoritysBootAndARestartOpenNoEpoch` | Stricter: it keeps its case, and adds a slower disk. |
| `TestACandidateOfNodeDoesNotWinByAStaleKey` | Stricter: Node's own requests, after two kinds of loss. |
| `TestKnownBugAnElectionOfNodeHangsAfterANewEpoch` | The same. Only its set-up moved. |
| `elapse`, and 60 for `2*maxShapes` | The same steps and number. `elapse` copies three lines of `Tick`, and tests fail without any one of those. |
| `TestRestoreOfAPrefix`, `TestRequestsAsPeopleSaveThem` | Stricter: they only gained cases and expected output. |
| The story of `c4` | It catches the mutant. The random seeds no longer do. |

**[A log that an epoch went on from below](../bugs/a-late-disk-dropped-a-write-that-it-had-not-sealed.md)** is rightly set aside. A short roll call sets no tail aside, even after a trim.
A damaged tail that nobody confirmed is now set aside after a harmless blackout. Ten seats set the dead leader's tail aside, with or without the rule.
By reading, a checkpoint that lies between an epoch's opening and a deposed leader's head can do so too.
With that leader cut off just as the epoch opened, one seed of two did not converge in 30 s, with or without the rule. LIMITS lists such a wait; this one was not traced.

## What is left open

Each mended bug has a test and a page. The mutants `c4`, `cg`, `ga`, `gb`, `lk1`, `lk2`, `lm1`, `lm6`, `mb16`, `vk`, `wi`, `z6` and `z7` were caught. The tests of volumes, clients and commands were only read.

| remainder | a fix |
| --- | --- |
| Two first epochs in one second | **Yes, tried:** let a first epoch obey `mayRepeat`. A first start then waits up to a second. |
| A large revocation before the first claim, also after a repair or a restore into a new group | **Yes, untried:** let the revocation or the epoch's entry name the format. A roll call, a whole state's reset and a restore into a group that has claimed are not affected. |
| A candidate that joins just as an epoch opens | **Likely, untried:** apply its transaction only in the epoch in which no grace was found. |
| A pledge that could not be written still counts | **Yes, untried:** count only stored ones. Changes would wait for that disk. A pledge that is lost later has no fix. |
| A new client that reaches only another group | **Only with more input,** such as the group's name. |
| A stale landmark that no majority overrules, and a majority's landmarks that go back | None. Each rule for the one causes the other. |
| Stamps with no record and wrong clocks; stale copies; volumes on no record; keys that came back; a lost refusal | None. Each has a harmless run with the same bytes. |

The first two rows and both cases of landmarks now have expected failures. A fork beside TLS in Python still has none.

## Afterwards

[First epochs](../bugs/two-first-epochs-in-one-second-could-fall.md), [the revocation](../bugs/a-revocation-before-the-first-claim-passed-for-an-expiry.md) and [the pledge](../bugs/a-pledge-that-was-not-stored-counted.md) have been mended.

The story that did not converge was not kept, so we made it again: a leader is left with a tail, the power fails, and that leader is cut off before the roll call's entry travels.
Its tail often makes it the winner. If it is, the rest have only promised, and are one machine short after a blackout. That is the wait which LIMITS lists: they are in doubt, and name it.

| seats | the deposed leader wins | it does not |
| --- | --- | --- |
| 5 or 9 | doubt, in 21 of 21 runs | served at once, in 11 of 11 |
| 5 or 9, with last words | served after 11 s, in 21 of 21 | served at once, in 11 of 11 |
| 10 | served after 16 s, in 16 of 16 | not seen |
| 10, and another is dead | doubt, in 8 of 8, until the winner returned | |

With ten seats and only that leader away, some 240 more runs with other moments and faults all converged. `TestTenOutliveAWinnerThatIsCutOffAsItsEpochOpens` keeps the case.

The damaged tail is still set aside. Its holder would have to know that the roll call saw its head and passed over it. But being a founder shows only that this incarnation was heard,
and a head whose log cannot be had may be a confirmed write beside a majority of old disks. To set it aside is then right, and the bytes are the same.
