# A story raced the survivors against a reset's entry

2027-01-06

**How it showed.** A change to storage shifted the simulator's random numbers, and `TestResetThatNeverCommittedYieldsToTheSurvivors`
failed. Without that change it failed on 2 other seeds of 30.

**Cause.** The test was wrong. It let the candidate and the survivors return at the same instant. If the candidate's entry reaches the
founders before any survivor is heard, the reset commits and announces its loss, as it may after a wait of 10 s.

**Fix.** The candidate still returns after 100 ms, but the survivors are reachable from the start of that time.

**Test.** The story holds on 100 seeds. With the check for an overtaken reset taken out of `learn`, it fails on 10 of 10, as it did before.
