# A full store refused a transaction that shrank it

2027-01-10

**How it showed.** A tester of limits filled the quota, and sent a transaction that put 200 KB and then deleted 13 MB. It got "database space exceeded" each time. In the other order it applied.

**Cause.** A large deletion at a request's end goes in slices, and only the first had been taken off the totals when the quota was checked.

**Fix.** Under rules 8, a request is judged by what is left once all its own slices are done.

**Test.** `TestAtAFullQuotaAllThatADeletionInSlicesFreesCounts`.

**Cost.** Until the slices end, the store may be over its quota by that request's puts: 1.5 MiB for each of at most 16 deletions. A limited client whose request grows the store on balance is still charged for its unswept keys.
