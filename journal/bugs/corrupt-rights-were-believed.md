# Corrupt rights were believed

2027-01-06

**How it showed.** A review of corrupt memory flipped one bit in what a replica knew of a connection's certificate. A limited client could then
write anywhere, and a revoked one went on writing.

**Cause.** The rights had a checksum, but it was checked only when they denied something.

**Fix.** It is checked at every use, and for idle connections at every review. A mismatch closes the connection.

**Test.** `TestCorruptRightsEndTheirConnection`.
