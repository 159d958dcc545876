# Large leases delayed the end of small ones

2027-01-06

**How it showed.** An independent tester suspected it from reading. It was shown in a test, and not on real processes: ten large leases of one name ran
out together with another's lock, which stayed held.

**Cause.** An entry spends only a slice of work on leases that have run out. One large lease takes all of it, and the votes behind it come again a second
later, in the same order.

**Fix.** Once the slice is spent, a lease still ends if a ration is enough for it, which is about 30 small keys. Each limited name gets its allowance
for that, and all others one more slice.

**Test.** `TestOneNamesLargeLeasesDoNotDelayTheEndOfASmallOne`.

**Cost.** An entry can spend about twice as much on leases that have run out. It changes what applying an entry does.
