# A mirror's trail lacked its end, and looked whole

2027-01-10

**How it showed.** A tester of the operator's tools stopped a mirror for longer than a trail's `--keep`. Two puts of that time had aged out, and `audit --from` said that no change was on record.

**Cause.** The reader found dropped records only as a hole before a later one.

**Fix.** The cursor moves past records that were dropped, and has their time. A trail that ends before the cursor ends with a gap.

**Test.** `TestRecordsThatAgedOutWhileTheMirrorWasAwayAreAGap`.
