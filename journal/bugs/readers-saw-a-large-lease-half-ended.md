# Readers saw a large lease half ended

2027-01-09

**How it showed.** The check of the promises found it, and it stayed [an expected failure](a-revocation-failed-and-took-effect.md). With over 400,000 keys on a lease, or 25,000 for a client with prefixes,
a read found some gone and others there.

**Cause.** One request may delete only so much. So the keys went in slices, and each slice was a revision.

**Fix.** The first slice takes the only revision, and leaves a row that names it. From then on no read, comparison or deletion sees the lease's other keys. Later slices delete them as further steps of that revision,
and put their pages of history in its place. What needs such a key's row or event waits for its slice. A put, a grant of the same ID, a backup and a read of its audit trail are refused as busy.
Its watchers go to the reader of large revisions, so they hold up no others.

To refuse so many keys would have left imported leases as they were. To hold back all writes would have let one client with prefixes stop the group.

A log of format 4 must replay as it ran, and an entry bears no format. So the first claim of format 5 turns the rule on.

**Test.** `TestALargeLeaseEndsInOneRevision`, `TestSlicesOfALeaseLookLikeOneDeletion`, `TestNoEpochBringsBackTheUnsweptKeysOfALease` and `TestOnlyItsOwnWatchersWaitForTheEventsOfALargeLease`.
On three real replicas a lease of 700,000 keys ended in one revision, and a reader of its first and last key always found both or neither.

**Cost.** Format 5. Those refusals last as long as the slices, which was under 5 s in that run. Until then the keys count in the status and the quota, and an audit record has its slice's time.
