# One read of over 2 MiB cut a gateway off from every replica

2027-01-10

**How it showed.** Testers of gateways and of limits both sent a transaction of 2.2 MB that only reads. A replica answers it. The gateway changed its replica 67 times in 3.4 s, and its other clients lost their watches and leases.
A read of 1.5 to 2 MiB was refused, which a replica does not do either.

**Cause.** etcd's API and the HTTP API set no limit on a read but that of their own messages. The gateway put it into one message, the replica ended the link for its size, and a read is sent again on each new link.
The replica also held each relayed request to the limit of Keelhaul's own API.

**Fix.** No request of over 1 KiB is in a message: it [crosses in slices](../clients/whatever-is-long-crosses-a-gateways-link-in-slices.md). The replica holds only relayed writes to that limit.
The gateway itself refuses a request of over 8 MiB, which none of its APIs can make. Names and seals count towards a message's size.

**Test.** `TestNoCallEndsALink`.

**Cost.** None of its own.
