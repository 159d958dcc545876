# A removal counted on a member that could not write

2027-01-09

**How it showed.** An independent tester of the core filled one disk of three, and removed another member. The two that were left could elect nobody, and the change could not be undone.

**Cause.** A replica that stored nothing still said `serving`, and so counted as ready.

**Fix.** A replica whose disk completes no writes is not ready for a change of members. If the disk also gives errors, its state is `catching-up`.

**Test.** `TestARemovalDoesNotCountOnAMemberThatCannotWrite`.

**Cost.** None.
