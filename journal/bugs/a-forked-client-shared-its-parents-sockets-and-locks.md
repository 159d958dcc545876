# A forked client shared its parent's sockets and locks

2027-01-09

**How it showed.** A tester used the Python client with `multiprocessing`. Up to 16 of 20 reads were stale, and 18 of 200 adds had an unknown outcome. A child that left its parent's `with kh.lock(…)` revoked the lease,
so the parent and the next holder were both sure of 28 s. A child's follower was silent. On libcurl 8.23, a C program that had called `daemon()` never reached another replica, and `kh_close` waited for a look-up.

**Cause.** Neither client checked which process it was in. Equal requests have equal digests, so on a shared socket one process took the reply to another's earlier read. Threads, libcurl's among them, do not cross a fork.

**Fix.** A child drops the inherited sockets without a word to the replica, and makes its mutexes, threads and libcurl handles anew. A lease stays the parent's, and is lost to the child at once, since the parent may release it at any moment.
Followers go on in both. To leave them to the parent would keep a daemon's setpoint old in silence.

**Test.** `process_test.go` in `test/controllers`.

**Cost.** A daemon must take its leases after it has forked. In C, each fork leaks libcurl's handles once, in the child.
