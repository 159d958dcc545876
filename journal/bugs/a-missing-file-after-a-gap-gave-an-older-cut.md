# A file that was missing after a gap gave an older cut, and no error

2027-01-10

**How it showed.** The mirror's tester removed the `.whole` file of the base that followed a gap. `restore` took the last cut before the gap, and `mirror check` passed, though later files were there.

**Cause.** A reader stopped at a gap that the mirror knew of. Without its `.whole`, the base after that looked unfinished, so nothing read its files.

**Fix.** At a gap, the files up to the next `.whole` must be numbered without a break. Otherwise the error names the last time that can be had.

**Test.** `TestAFileThatIsMissingAfterAGapGivesNoOlderCut`.
