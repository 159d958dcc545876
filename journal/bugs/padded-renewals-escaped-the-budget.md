# Padded renewals escaped a name's budget

2027-01-06

**How it showed.** An independent tester suspected it from reading. It was shown in a test, and not on real processes: a name that was over its budget
still had renewals of a megabyte executed.

**Cause.** Renewals are exempt from the budget and from an entry's ceiling, whatever their size. Since none was refused, no replica ever stopped passing
them on to the log.

**Fix.** A renewal of over 256 bytes counts as any other write, as it already did in the batcher.

**Test.** `TestPaddedRenewalIsNotExemptFromTheBudget`.
