# A flip in a pattern spoilt every unlock

2027-01-09

**How it showed.** An independent tester of the clients flipped one bit of a compiled regular expression in one replica. It then confirmed unlocks by name and lease that released nothing, for good.

**Cause.** Four patterns on the heap decided what a lock's key is, and nothing checked them.

**Fix.** Plain comparisons of bytes decide it.

**Test.** `TestNoCompiledPatternDecidesWhatAKeyIs`. `TestTheFormsOfKeys` compares them with the patterns.

**Cost.** None.
