# A flip refused reads until the next tick

2027-01-06

**How it showed.** `TestOneFlipInABareMajorityCostsOnlyTime` draws the fields that it flips, so a new field elsewhere changed its draw. It then hit the count of what reads have cost in this tick, and a small read was refused as busy.

**Cause.** Nothing checked that count. Each tick clears it, so the harm was up to 25 ms of refusals.

**Fix.** It has a copy, and counts as zero if the two differ.

**Test.** `TestAFlipInTheCostOfReadsRefusesNone`.
