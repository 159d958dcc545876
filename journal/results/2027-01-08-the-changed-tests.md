# The changed tests, read by somebody else

2027-01-08. An independent reader, who wrote none of them, went through every test, judge, mutant, Spin run and step of
the gate that differs from `ad3443f`, up to "replica: give the state machine one interface to storage". The question was
whether each replacement is as strict, given that [every roll call opens an epoch](../protocol/every-roll-call-opens-an-epoch.md)
and the other new rules. **Four had become less strict without need, and are restored. One workload was changed to make a
test pass, and that hides a real cost.** The product failed none of the restored checks. *Ran* marks what was tried; the rest is reading.

## Less strict without need, and restored

| what | how it was weaker | what it is now |
| --- | --- | --- |
| The simulator's class `rollback` | A roll call announces nine old disks by itself, so no random seed still needed a client's seal. *Ran:* a mutant that ignores presented seals survived 800 seeds. | Half of the class takes the machines back with their memory, and presents seals for 3 s as before. *Ran:* the mutant, `cc`, is caught. The 251 such seeds of the first 6,000 hold, and 107 of them see a proof. The other half still catches `c1` and `c4`. |
| Three cases of `KeelhaulNewEpoch` | They had demanded that no other alert fires, and were narrowed to this one. The case of a group that never serves was dropped. | They look at all alerts again. The dropped case demands `KeelhaulNoMajority` meanwhile, and `KeelhaulNewEpoch` once it serves. |
| `TestAnEarlierReleasesGroupOpensWhole` | After a reboot the grace refuses every Lock, so the test would have passed had the old hold been lost. | It waits out the grace first. |
| The gate's fuzzing | `FuzzReadBundle` had no saved inputs, so the gate ran only its seeds. | It has them. |

## Changed to pass

`TestReplicaOnALinkThatHeartbeatsNearlyFillRecoversFromABurst` cuts a link so that heartbeats fill five sixths of it. Its variant with a
blackout now measures them after an earlier blackout, because they are longer in any epoch but the first. *Ran:* in the old form they fill 81 to 99% of
the link, and 3 of 10 seeds fail: the replica serves, but is not yet clear of its queue after 20 s. The new form holds on 10 seeds. It keeps the ratio, and without the rule that it
guards it fails on 5 of 5. So it is as strict about that rule. But the old form was not wrong: **a link that heartbeats nearly fill is
fuller after the group's first blackout.** The cure is a heartbeat whose size does not depend on the epoch, and then the old form can come back.

**Since then.** [It has](../speed/a-heartbeat-says-each-thing-once.md).

## Less strict, as the new rules demand

- **A wait that ends by replacing the holders of a write** ended in a reset, which pages. It ends in a roll call, which announces the loss, and pages only once a client names a lost revision.
- **The gate draws nothing new.** It runs as many seeds as it did on 32 cores, and they change with the simulated code. But it only replays the fuzzers' inputs, and nothing enforces `./check explore`.
- **`-short`** tells each story once. The steps `test`, `sim` and `mutants` do not use it, and nothing that the step `race` ran is newly skipped.
- **A power cut gives up a restore.** The test demands an error, the old data, and a second restore that works.
- **Torture lets a full disk count as a boot,** since its limit covers the run directory. A roll call after it still excuses no loss.
- **The journal's pages on bugs** need not cite code that exists. So nothing notices if the test that such a page names is deleted.
- **Five tests of running beside an earlier program** went with that feature. The limit of 70 methods on `Node` went too.

## As strict, or stricter

| what | why |
| --- | --- |
| Stories, `test/boots` and golden disks that kept the epoch | They demand exactly one roll call, no reset and every write, within the same times. `test/boots` also reads the history. |
| The judges of the simulator, torture and `test/witness` | They join a roll call's epoch to the one before unless a majority was damaged, and each has forgeries or mutants that show it. The simulator no longer excuses the reset that ended a long wait. |
| The witness's check of compactions | One may be undone only where a history ends and the record announces it. A forgery shows that an ordinary roll call may not. |
| The plot of stale promises | The longer wait and the forged heartbeats only get the candidate to stand. The checks are the same, and `b6` and `b7` are still caught. |
| `TestClockThatJumpsEndsNoLeaseEarly` | Its ticks must be under the 0.75 s that one may count, or that cap would hide a jump. *Ran:* if jumps count, the lease ends after 40 s and it fails. Its upper bound is tighter. |
| The tests of leases in `kv` | They send claims, and demand more time for the holder. Shorter TTLs in the tests of Lock only shorten the grace. |
| `TestHistoryThatIsDamagedAfterItsCheckIsNotSent` | It raced with the notice that its watch exists. It skips that one notice, and demands the same error in place of any event. |
| Spin | `limit-old-majority` became two mutants and three runs that must pass. `no_reset` is waived only under `ANY_DAMAGE`, which only that limit had used. |
| Edits of a configuration | The share of scattered flips that may pass fell from 1 in 200 to none. |
| Expected failures that were mended | Each became an ordinary test of the same story. Two of them now accept an epoch that loses nothing, which the rules make ordinary. |

Two branches were read before they landed: even sizes of group, and five pinned seeds that became stories. Neither is less strict, though a story
covers only its seed's gist.
