# A second revocation of a large lease succeeded

2027-01-10

**How it showed.** A tester of deletions in slices revoked a lease that had ended already, while its keys were still being cleared away. That succeeded, where etcd says that there is no such lease.

**Cause.** The client that ends a lease repeats its request to wait for the last key, and marks the repeats. An unmarked one was treated alike.

**Fix.** Under rules 8, an unmarked one finds no lease.

**Test.** `TestASecondRevocationOfALeaseThatIsEndingFindsNone`.

**Cost.** A second caller can no longer wait for the last key that way.

**Still so.** In the same report, the deletion of a key that is written again meanwhile comes early among its revision's events. A large revision is read and sent in pieces by their place in history,
so sorting it would take the whole revision in memory for each watch, or an index of the early keys. We did not build that.
