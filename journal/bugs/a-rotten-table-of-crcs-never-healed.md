# A rotten table of CRCs never healed

2027-01-07

**How it showed.** After 2 of about 5,000 blind injections by an independent tester of memory corruption, a replica refused large requests as corrupt, and a watch with large values got no event. That lasted as long as the tester looked,
while the replica said `serving`. One aimed flip in a table of Go's package crc32 did the same.

**Cause.** The port compares a CRC of a message as it was read with one of the same bytes in other pieces. With a wrong entry in that table the two nearly always differ. The call fails, but nothing ended the worker.

**Fix.** The worker's check of the libraries' tables now sums enough bytes, in pieces of the right lengths, to use every entry of those tables too.

**Test.** `TestFlippedBitInATableOfCRCsChangesAnAnswer`.

**Cost.** A replica sums 9 MB a second, from its cache.
