# Patroni kept its view from before a new epoch

2027-01-07

**How it showed.** An independent tester of the clients restored a backup under Patroni 3.0.2. After that a standby never took over from a dead primary, and one run ended with two primaries that both took writes.

**Cause.** Patroni reads its keys once, and then trusts one watch in JSON until the stream ends. It overlooks the response that ends a watch as compacted. A new epoch sends that response, and the stream stayed open
unless the replica also stopped serving for a second. Restoring etcd restarts its members, which breaks the stream.

**Fix.** A JSON stream ends once its last watch has ended and its request is complete, since it could carry nothing more. That covers a watch that was refused or fell behind, too.

**Test.** `TestJSONWatchStreamEndsWithItsLastWatch`.

**Cost.** etcd keeps such a stream open.
