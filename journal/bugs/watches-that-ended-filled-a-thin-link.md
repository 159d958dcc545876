# Watches that ended filled a gateway's thin link

2027-01-10

**How it showed.** A tester of gateways saw it in reading. A later one showed it: with 7,500 watches behind 128 kbit/s, and one more that ended every 2 s, another client lost its lease of 5 s and its lock, three times of three.

**Cause.** A Bloom filter cannot forget. So once any watch had ended, the gateway sent all its marks again, every 5 s, in one message of up to 64 KiB. That takes 4 s on such a link. Each wait for a lock is a watch that ends.

**Fix.** Both ends clear the bits of the marks that have ended, and the gateway sends again only those that shared a bit with one. The sum of the filter checks the result, as before. The link's version is 3.

**Test.** `TestWatchesThatEndDoNotFillAThinLink` and `TestTheReplicasSieveFollowsMarksThatComeAndGo`.

**Cost.** Up to 64 KiB of memory for the marks that have ended.
