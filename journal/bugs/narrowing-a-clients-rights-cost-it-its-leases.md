# Narrowing a client's rights cost it its leases

2027-01-06

**How it showed.** The tester of the operator's tools renewed an `--all` certificate with `--write`. The client's next renewal got "lease not found",
and its keys went.

**Cause.** A lease that was granted with all rights recorded no name. In the other direction, a client that had gained all rights could not attach
keys to its earlier lease.

**Fix.** A client with all rights has an `Owner` too, which differs from its limited one in one bit. Its leases record that, and access to a lease
compares names. Accounts and budgets ignore it.

**Test.** `TestLeaseStaysWithItsNameWhenItsRightsChange`.

**Cost.** Each request under a certificate with all rights takes eight more bytes of log.
