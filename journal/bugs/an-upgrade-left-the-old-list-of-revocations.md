# An upgrade left the old list of revocations

2027-01-06

**How it showed.** An independent tester of the operator's tools followed the upgrade from format 1 to the letter. Each replica then showed `revoked` in `damaged_files` for good.

**Cause.** The new keys were copied over the old. A new group has no list, so the old authority's stayed, and failed its signature.

**Fix.** The guide says to move the old keys away. The alarm itself is right.

**Test.** None, since only the guide changed.
