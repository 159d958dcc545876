# The advice of an interrupted revert undid later writes

2027-01-10

**How it showed.** The mirror's tester interrupted a `revert` that had `--until`. It said to run it again with a certain `--to`, and that command also undid the good writes since the mistake.
A `revert` that was killed printed no time at all, and `--to 10m` means another cut a minute later.

**Cause.** The message left out `--until`, and came only at the end.

**Fix.** Both times are printed before the first write, and again with the error.

**Test.** `TestRevertThatIsCutShortGivesBothItsTimes`.
