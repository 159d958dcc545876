# A revocation failed, and took effect

2027-01-06

**How it showed.** The check of the promises noted that revoking a lease with over about 400,000 keys gave an error, though the lease had ended.
Any error but a timeout or an unknown outcome is meant to say that nothing changed.

**Cause.** Such a lease ends in several revisions, and both APIs passed on the state machine's word that more were to come.

**Fix.** The etcd API and Keelhaul's client repeat the revocation until the last key is gone, and then succeed. If they cannot wait, they report a timeout or an unknown outcome.
The repeats are marked, so that they cannot end a later lease with the same id.

The keys still go in several revisions: `TestKnownBugALargeLeaseDoesNotEndInOneRevision`. One revision would be one step of unbounded work. We considered refusing to attach
more keys than one revision can delete, and did not build it. What a deletion costs depends on the sizes of the key's neighbours, which can grow later, and an import must take
any lease of etcd's. So the slices would have to stay, beside a new refusal.

**Test.** `TestTheRevocationOfALargeLeaseSucceeds`, `TestRevocationOfALargeLeaseWaitsForItsLastKey` and `TestRepeatedRevocationSparesANewLeaseWithItsID`.

**Cost.** A revocation has one more field.
