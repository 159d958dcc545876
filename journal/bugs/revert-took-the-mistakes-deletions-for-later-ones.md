# `revert` took the mistake's deletions for later ones

2027-01-10

**How it showed.** A tester of the operator's tools reverted 8,000 changes and 300 deletions. The mirror was behind, and caught up meanwhile, and the group's history was compacted. All 300 were skipped as "changed again", and the command exited 0.
In another case the mirror began a new file meanwhile, and `revert` failed for a gap that the mirror did not have.

**Cause.** The mirror knows only that a deletion lies within a piece. That piece had both the mistake and later writes, and the check before each create looked only at its end. And a cut's later pieces were read from the files that were there when it was found.

**Fix.** A deletion that may lie on either side of `--until` makes its key `unsure`, which fails the command. So that this seldom happens, `revert` reads the group's history four times a second while it has keys to create.
The folder is listed again for each reading of later pieces. `revert` also holds its cuts' files now, as `restore` does.

**Test.** `TestRevertTakesNoDeletionOfTheMistakesForALaterOne`, `TestACutsChangesGoOnIntoFilesThatAreNewerThanIt`.

**Cost.** Those reads.
