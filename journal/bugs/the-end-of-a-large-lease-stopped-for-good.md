# The end of a large lease stopped for good

2027-01-10

**How it showed.** A tester of the core and a tester of limits each ended a lease with about 600 MB, with default settings. The slices stopped after 570 MB. From then on a put of 100 KB was refused and backups hung,
also after a restart of all, while every replica said `serving`. One small write ended it, so a busy group did not notice.

**Cause.** All slices belong to the lease's one revision, and history never drops its latest. Once history was 288 MiB over its limit, every entry was rationed until trimming caught up, which it could not.
A ration has room for 64 KiB, so no slice could take a value, and nothing raised the index.

**Fix.** Under rules 8, history is overdue only if its oldest page is one that may be dropped. A slice always has room for its first key.

That alone left a second wait. The next write makes the huge revision one that may go, so entries are rightly rationed again. But only entries trim, 16 MiB each, and a quiet group has none but the writes that it refuses:
some 500 of them for a lease of 8 GB. So a replica now votes at each tick while history is overdue.

**Test.** `TestTheEndOfALeaseThatOutgrowsHistoryGoesOn`, `TestAnEndingThatEarlierRulesLeftStuckGoesOn` and `TestARationedSliceTakesOneKeyOfAnySize`. Each of the three parts, undone alone, fails one.

**Cost.** History holds the whole lease until the next write, as it did. A rationed entry may copy one large value for each slice, up to its ceiling. A salvage still takes history for overdue by its size alone, so its replay may stop sooner than it need.

**Not chosen.** To drop the pages of the latest revision. The compacted revision would then be above the index, so a read at the present revision would fail, and watchers would lose events that they can have.
