# A client's value could hide a checkpoint file

2027-01-06

**How it showed.** The review of disks stored values that ended in four zeros and the hash of nothing. With one replica
dead, a restart of the others lost 8 or 9 of another client's 87 keys. Nothing had been corrupted.

**Cause.** A checkpoint file that is still being filled has no table, so it ends in a client's value. The table's checksum
had no key, so that value passed for a table with no rows, and up to 16 MiB of blobs seemed gone.

**Fix.** The table is signed under the group's key, together with its offset. A stronger hash without a key would not have helped.

**Test.** `TestNoValuePassesForATable`.

**Cost.** It is part of disk format 2.
