# A nightly backup failed on many leases

2027-01-09

**How it showed.** An independent tester of the operator's tools backed up with a certificate of `--read-all-keys`. From about 225,000 leases on, it always failed.

**Cause.** The last page has all leases, and a limited name's request has a sixteenth of the limit on work.

**Fix.** That page gets the whole limit. The name's budget is still charged for it.

**Test.** `TestALimitedNameBacksUpAsManyLeasesAsAnyOther`.

**Cost.** A name that may read every key can make one read as long as an operator's.
