# A slice of a large lease took later writes out of history

2027-01-09

**How it showed.** An independent tester of [the fix for large leases](readers-saw-a-large-lease-half-ended.md) had others write while one ended, before that fix was released.
Of 1,976 puts, a watch missed 69 and got 51 as deletions, and reads at their revisions were wrong.

**Cause.** A page of history is filed under its last item. A slice added its items, of an earlier revision, to the page that had the entry's other writes. Our model test had one request in each entry.

**Fix.** A slice begins a page of its own.

**Test.** `TestWritesBesideASliceKeepTheirPlaceInHistory`.
