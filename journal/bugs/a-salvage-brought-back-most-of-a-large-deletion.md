# A salvage brought back most of a large deletion

2027-01-10

**How it showed.** A tester of the core had a checkpoint fall between the slices of a deletion of 256,000 keys, and destroyed the chunk of the totals on every replica.
Over 207,000 keys were back, beside a key from after the deletion, and outside the ranges that the epoch named.

**Cause.** A reset named all keys if the rows of endings were lost, but only if a flag in the totals said that there were any. The flag and the rows are in one chunk.

**Fix.** Under rules 8, lost totals count as if the flag were set.

**Test.** `TestASalvageThatHasLostTheTotalsAndAnEndingNamesAllKeys`.

**Cost.** A salvage that loses that chunk now always names all keys, even if no deletion was under way. The keys still come back: the epoch only says so.
