# A story raced the survivors against a reset's entry

2027-01-06

**How it showed.** A change to storage shifted the simulator's random numbers, and `TestResetThatNeverCommittedYieldsToTheSurvivors`
failed. Without that change it failed on 2 other seeds of 30.

**Cause.** The test was wrong. It let the candidate and the survivors return at the same instant. If the candidate's entry reaches the
founders before any survivor is heard, the reset commits and announces its loss, as it may after a wait of 10 s.

**Fix.** Where the survivors return first, nothing may be lost. Where all return at once, either nothing is lost, or the epoch owns up to
the loss and every survivor sets its history aside.

**Test.** With the check for an overtaken reset taken out of `learn`, the story failed on 10 of 10, as it did before.
