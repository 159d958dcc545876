# One request, or the end of one lease, kept the group down for good

2027-01-06

**How it showed.** A review of hostile input sent a transaction over long keys, and let a lease with millions of keys run out. Every worker was killed by
its watchdog, and again at each replay.

**Cause.** Some work was charged to no limit, and the watchdog heard of progress only between entries.

**Fix.** [Work is charged where the store is touched](../security/work-is-charged-where-the-store-is-touched.md), and progress inside an entry feeds the watchdog. A large lease ends in slices.

**Test.** `TestComparisonsOverLongKeys`, `TestEndOfALeaseWithMillionsOfKeys` and `TestCostlyEntryReportsProgress`.

**Cost.** A key has at most 128 KiB, and a request changes at most 256 MiB, so a larger deletion is refused. A lease with over about 400,000 keys ends in several revisions.
