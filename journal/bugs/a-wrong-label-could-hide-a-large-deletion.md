# A wrong label could hide a large deletion from a restore

2027-01-10

**How it showed.** The mirror's tester looked for what a flipped bit in the mirror's memory could change unnoticed. A piece whose label denied that it had a large deletion passed every check, and its keys stayed.

**Cause.** A reader finds those pieces by their labels, which the mirror makes. It compared only the cursors with the piece, and the size of a cut during such a deletion is not checked.

**Fix.** Each flag of a label on which a cut's keys depend must agree with the piece.

**Test.** `TestAPieceThatWasAlteredBeforeItWasStoredIsRefused`.
