# A proclamation without a lease made a leader immortal

2027-01-07

**How it showed.** An independent tester of clients sent a Proclaim, made by hand, whose leader key left out `lease`. The leader then outlived its lease of 5 s for good, and nobody else was elected. With etcd the key went after 60 s.

**Cause.** The put named lease 0, which detaches a key from its lease.

**Fix.** Such a put keeps the lease that the key has. [ETCD.md](../../docs/ETCD.md) lists that as a difference. One that names neither a lease nor a revision, for a key that does not exist, now fails.

**Test.** `TestProclamationThatNamesNoLeaseKeepsTheLeaders`, in `internal/frontend/etcdapi`.
