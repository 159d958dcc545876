# Each hold of a Lock has its own key

2027-01-08

**Problem.** As in etcd, every hold by one lease had the key `NAME/LEASE`. An Unlock that [the network delayed](../bugs/a-replica-that-woke-ran-writes-that-were-given-up.md) past its
retry and the next Lock ended that next hold, and the lock had two holders.

**How we knew.** A relay held one Unlock back from three real replicas, with nothing corrupted. Two leases were then told that they held the lock, and neither had unlocked.

**Options.** (1) Tell clients to take a new lease after an unknown outcome, as the manual did. That is no fix. (2) Fence the Unlock by the key's create revision. An Unlock
carries only a key. (3) Return a key that names the revision but is not stored. No transaction could be guarded by it. (4) Store `NAME/LEASE-NONCE`. Only the last was built.

**Choice.** The nonce, of 64 random bits. The server chooses the key, and clients hand it back. The script above then shows one holder.

- A retried Lock, or a Campaign, takes up any key of its lease, with a nonce or without. So a lock that was held across the upgrade, or by clientv3's mutex, is still its lease's.
- An Unlock of the bare `NAME/LEASE` ends any hold of that lease, for programs that work the key out. It costs one more read, and has no protection against being late.
- Campaign's new keys have no nonce, since Resign and Proclaim carry the revision.

**Wrong guesses.** We had listed this as impossible to mend, since "a replica cannot tell a late request from a new one". It need not, if it chooses what the request names.

The trial took every key from `NAME/LEASE` up to `NAME/LEASE.` for the lease's. That does leave out a lease whose digits merely begin alike. But the lock `x/1-b` has its keys in the span of lease 1 in the
queue `x`, and lease 1 would have been given another lock's key, or have deleted it. So each key's form is checked. Joining says "put unless the span has a key newer than those I have
seen", which takes one transaction, or two beside such a stranger.

**Cost.** A plain delete of `NAME/LEASE` does not release a Lock. clientv3's mutex waits behind a Lock of its own lease, where the two had shared a key. A Campaign that changes its lease's value takes a second transaction.
A late Lock, and a late delete by clientv3's mutex, are as in etcd.
