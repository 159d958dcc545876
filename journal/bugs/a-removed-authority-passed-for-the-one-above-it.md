# A removed authority passed for the one above it

2027-01-09

**How it showed.** An independent tester of the operator's tools trusted a root, and its intermediate as `vendor`. After `trust remove` of the intermediate, a revoked device of the vendor got in, with the root's roles.

**Cause.** Its chain now reached the root, under which the device had another name.

**Fix.** A chain does not count if it passes through a certificate that was trusted under another name than its root's.

**Test.** `TestARemovedAuthorityDoesNotPassForTheOneAboveIt`.

**Cost.** To move an intermediate under its root's name, it must be added under that name.
