# A slow clock on an old disk lowered the epoch

2027-01-09

**How it showed.** A tester gave one of three replicas an old disk and another a clock that was an hour slow, and declared the third dead. `go-on` opened an epoch below the last.
Writes were confirmed in it, and went at the next blackout, when the third returned and its log outranked theirs. With five replicas a short roll call did the same, with no operator.

**Cause.** Disputed clocks held up only an order or the reset of a corrupt majority, and only if no majority had its marks. An old disk has a good mark, and has forgotten the last epoch all the same.
A short roll call, a precaution and `give_up_after` never looked at the clocks.

**Fix.** While a seat is absent or cannot promise, no epoch of any kind opens on disputed clocks. The test for marks is gone. Only a majority of voters is exempt, since it has not booted and so has missed no epoch.
Writing the test showed a second gap: 8 s of difference were allowed because a reset waits 10 s, but an order waits only one. The allowance now follows the time that has really passed.
Ranking the two histories otherwise is no cure, because a run with one old disk has the same bytes and needs the other winner.

**Test.** `TestSlowClocksOnOldDisksOpenNoLowerEpoch`, `TestAnOrderWaitsUntilASlowClockHasPassedTheForgottenEpoch` and `TestWrongClocksBesideAMajorityThatAgreesDelayNoEpoch`; mutants `g7` and `gb` to `ge`; `spec/clocks.pml`.
The simulator's judge now accepts a doubt that names the clocks, but only if it counts fewer than a majority of right clocks itself.

**Cost.** After a blackout with five of nine back, one wrong clock must be set before the group serves. With seven back it takes three. `/readyz` and `go-on` say so.

**Two ways to end that wait** were weighed on 2027-01-10, and not built.
*Open at the highest plausible clock.* One clock that is years fast would then move the epoch and the index as far ahead, for good. The next loss of the landmarks would make both fall, and confirmed writes be set aside.
*Let the order carry the operator's time.* That is one machine's clock, which is the fault of the mutant `g7` again. As one more reading it would be sound, but would help only when just one is lacking.
Either way a person must act, and the one who can sign an order is already told which step ends the wait and loses nothing: to set the clocks.
