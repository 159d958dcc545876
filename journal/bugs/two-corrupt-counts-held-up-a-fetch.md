# Two corrupt counts held up a fetch for 30 s

2027-01-07

**How it showed.** In a long run of the simulator, seed 7000000017854 held but took 28.2 s to recover, where others take 17 at most. Thirteen roll calls in a row came to nothing.
Seed 7000000087291 took 29.5 s, and takes 1.2 with the fix.

**Cause.** A replica remembers how long the last large reply took, and waits three times as long for the next, up to 30 s. It believes that count only while a second field is its complement.
But a count near its limit is the complement of one near zero, and corruption had set the two to 2^32 - 2 and 1. A reply was then lost, and the replica did not ask again for 30 s. The roll call needed its log.

**Fix.** The count must also be one that can be measured, which is two minutes at most.

**Test.** `TestCountsNearTheirLimitsDoNotMakeAFetchPatient`, in `internal/consensus`, and `TestFetcherThatIsScrambledIntoPatienceSoonAsksAgain`, in `internal/lab/sim`.
