# Transfers under one name, through a gateway, cost that name's locks

2027-01-10

**How it showed.** A tester of [the slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md) had 60 long calls cross 128 kbit/s under the certificate of a lock's holder. The lock was lost after 11 s, though a plain lease lived.

**Cause.** A lock's renewal ends with a read of its fence. So that a client's short calls kept their order, none passed while it had any parcel, and each then waited for a slice of all its others.

**Fix.** A client's short calls take their turns apart from its long ones, and keep their order only among themselves.

**Test.** `TestAShortCallDoesNotWaitForItsOwnClientsLongOnes`.

**Cost.** A client that floods a link with both kinds gets two shares of it.
